package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.stages.table.LongTable;

/** The names of the clients whose kill switch is engaged, by the hash of the name. */
final class ClientSwitches {
  private static final int FIRST_NAME_COLUMN = 1;
  private static final int NAME_COLUMN_COUNT = Limits.MAX_ID_LENGTH / Long.BYTES;
  static final int COLUMN_COUNT = FIRST_NAME_COLUMN + NAME_COLUMN_COUNT;
  static final int MAX_COUNT = 4096;

  private final LongTable table;
  private final Buffer name = new Buffer(Limits.MAX_ID_LENGTH);

  ClientSwitches(LongTable table) {
    this.table = table;
  }

  long getCount() {
    return table.size();
  }

  boolean isEngaged(long clientHash) {
    return table.size() > 0 && table.findRow(clientHash) != ABSENT;
  }

  /** The name's length byte is at {@code nameOffset}. */
  Reason decideSwitch(Buffer source, int nameOffset, boolean isEngaged) {
    long hash = KillSwitchClient.hashName(source, nameOffset);
    if (isEngaged == isEngaged(hash)) {
      return Reason.OK;
    }
    if (!isEngaged) {
      table.removeRow(table.findRow(hash));
      return Reason.OK;
    }
    if (table.size() == MAX_COUNT) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    long[] columns = new long[COLUMN_COUNT];
    columns[0] = hash;
    int length = source.getByte(nameOffset);
    for (int start = 0; start < length; start += Long.BYTES) {
      columns[FIRST_NAME_COLUMN + start / Long.BYTES] =
          source.getPartialLong(nameOffset + 1 + start, Math.min(Long.BYTES, length - start));
    }
    table.insertRow(columns);
    return Reason.OK;
  }

  int findOccupiedOrdinal(int ordinal) {
    return table.findOccupiedOrdinal(ordinal);
  }

  void encodeName(int ordinal, ControlStateEncoder state) {
    for (int i = 0; i < NAME_COLUMN_COUNT; i++) {
      name.putLong(i * Long.BYTES, table.getValue(table.getRowAt(ordinal), FIRST_NAME_COLUMN + i));
    }
    int length = name.capacity();
    while (name.getByte(length - 1) == 0) {
      length--;
    }
    state.putClient(name.byteArray(), 0, length);
  }
}
