package dev.orderpipe.backup;

import dev.orderpipe.audit.LoggedRecords;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.BlockEncoder;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditFileReader;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leading blocks of a record file, whose checksums and hash chain are verified.
 *
 * @param file describes those blocks only
 * @param gatewayCount the highest count that an accepted resize in them has set, or 0
 * @param dayChangeCount how often the trading day changes between their entries
 * @param lastDay the trading day of their last entry
 */
record AuditFilePrefix(AuditFile file, int gatewayCount, int dayChangeCount, int lastDay) {
  private static final int COPY_CHUNK_BYTES = 1 << 20;

  /**
   * Reads {@code file} through {@code lastSequence}. Returns null if its hash chain is broken, or
   * no block ends there.
   *
   * @throws IOException if a block is corrupt or unreadable
   */
  static @Nullable AuditFilePrefix verifyFile(Disk disk, AuditFile file, long lastSequence)
      throws IOException {
    BulkMessage block = new BulkMessage();
    BlockCursor entries = new BlockCursor();
    long nextSequence = file.firstSequence();
    long digest = 0;
    int dayChangeCount = 0;
    int day = file.tradingDay();
    int gatewayCount = 0;
    try (AuditFileReader reader = new AuditFileReader(disk, file.name())) {
      RecordBlockHeaderDecoder header;
      do {
        block.clear();
        header = reader.readBlock(block);
        if (header.bodyBytes() == 0 || header.firstSequence() != nextSequence) {
          return null;
        }
        entries.wrap(block);
        for (DecidedEntry entry = entries.nextEntry(); entry != null; entry = entries.nextEntry()) {
          if (nextSequence > file.firstSequence() && !entry.isSuccessorOf(digest)) {
            return null;
          }
          nextSequence = entry.getLastSequence() + 1;
          digest = entry.getDigest();
          dayChangeCount += AuditChain.isDayChange(day, entry.getTradingDay()) ? 1 : 0;
          day = entry.getTradingDay();
          gatewayCount = Math.max(gatewayCount, findGatewayCount(entry));
        }
      } while (nextSequence <= lastSequence);
      return nextSequence == lastSequence + 1
          ? new AuditFilePrefix(
              new AuditFile(
                  file.name(),
                  file.firstSequence(),
                  file.tradingDay(),
                  file.startMicros(),
                  lastSequence,
                  header.lastIndex(),
                  digest,
                  reader.getPosition()),
              gatewayCount,
              dayChangeCount,
              day)
          : null;
    }
  }

  /** Returns whether the first entry continues the hash chain after {@code previousDigest}. */
  boolean isSuccessorOf(Disk disk, long previousDigest) throws IOException {
    BulkMessage block = new BulkMessage();
    try (AuditFileReader reader = new AuditFileReader(disk, file.name())) {
      reader.readBlock(block);
    }
    return Objects.requireNonNull(new BlockCursor().wrap(block).nextEntry())
        .isSuccessorOf(previousDigest);
  }

  /** Writes the verified blocks to {@code target} as a complete file, and syncs that file. */
  void copyFile(Disk source, Disk target) throws IOException {
    byte[] chunk = new byte[COPY_CHUNK_BYTES];
    try (DiskFile input = source.open(file.name(), Disk.Mode.READ);
        DiskFile output = target.open(file.name(), Disk.Mode.WRITE)) {
      for (long position = 0; position < file.length(); position += chunk.length) {
        int length = (int) Math.min(chunk.length, file.length() - position);
        input.read(position, chunk, 0, length);
        output.write(position, chunk, 0, length);
      }
      byte[] footer =
          new BlockEncoder().createFooter(file.lastSequence(), file.lastIndex(), file.lastDigest());
      output.write(file.length(), footer, 0, footer.length);
      output.sync();
    }
  }

  private static int findGatewayCount(DecidedEntry entry) {
    int gatewayCount = 0;
    while (entry.nextRecord()) {
      BatchReader record = entry.getRecord();
      if (!Sessions.isGateway(record.getSessionId())
          && entry.getReasonCode() == Reason.OK.code()
          && LoggedRecords.findControlRecord(record) instanceof ControlRecord.Resize resize) {
        gatewayCount = Math.max(gatewayCount, resize.gatewayCount());
      }
    }
    return gatewayCount;
  }
}
