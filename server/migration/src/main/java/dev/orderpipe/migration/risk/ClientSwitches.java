package dev.orderpipe.migration.risk;

import dev.orderpipe.migration.record.KillSwitchClient;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.Limits;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The names of the clients whose kill switch is engaged, by the hash of the name. */
final class ClientSwitches {
  static final int COLUMN_COUNT = Limits.MAX_ID_LENGTH / Long.BYTES;
  private static final int MAX_COUNT = 4096;

  private final LongTable table;
  private final Buffer name = new Buffer(Limits.MAX_ID_LENGTH);

  ClientSwitches(LongTable table) {
    this.table = table;
  }

  boolean isEngaged(long clientHash) {
    return table.size() > 0 && clientHash != 0 && table.findRow(clientHash) != LongTable.ABSENT;
  }

  /** Applies the {@code KillSwitch} that {@code input} is on. */
  LegacyReason setSwitch(BatchReader input, boolean engaged) {
    int offset = KillSwitchClient.getNameOffset(input);
    long hash = KillSwitchClient.hashName(input.getBuffer(), offset);
    if (engaged == isEngaged(hash)) {
      return LegacyReason.OK;
    }
    if (!engaged) {
      table.removeRow(table.findRow(hash));
      return LegacyReason.OK;
    }
    if (table.size() == MAX_COUNT) {
      return LegacyReason.TOO_MANY_ACCOUNTS;
    }
    Arrays.fill(name.byteArray(), (byte) 0);
    name.putBytes(0, input.getBuffer(), offset + 1, input.getBuffer().getByte(offset));
    int row = table.insertRow(hash);
    for (int column = 0; column < COLUMN_COUNT; column++) {
      table.setValue(row, column, name.getLong(column * Long.BYTES));
    }
    return LegacyReason.OK;
  }

  int findNextRow(int fromRow) {
    return table.findNextRow(fromRow);
  }

  String getName(int row) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      name.putLong(column * Long.BYTES, table.getValue(row, column));
    }
    int length = name.capacity();
    while (name.getByte(length - 1) == 0) {
      length--;
    }
    return new String(name.byteArray(), 0, length, StandardCharsets.US_ASCII);
  }
}
