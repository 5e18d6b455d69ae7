package dev.orderpipe.migration.order;

import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;

/**
 * Where the entries of a release ended. The days are epoch days, except {@code dayNumber}.
 *
 * @param sequence that of the {@code Migration} record
 * @param dayNumber the trading day that was open then
 * @param lastDay the date of the last entry
 * @param lastAssumedDay the latest date that a FIX request of the release can have
 */
public record Upgrade(long sequence, int dayNumber, int lastDay, int lastAssumedDay) {
  static Upgrade read(StoredFileReader input) throws IOException {
    return new Upgrade(
        input.readLong(), (int) input.readLong(), (int) input.readLong(), (int) input.readLong());
  }

  void write(StoredFileWriter output) throws IOException {
    output.writeLong(sequence);
    output.writeLong(dayNumber);
    output.writeLong(lastDay);
    output.writeLong(lastAssumedDay);
  }
}
