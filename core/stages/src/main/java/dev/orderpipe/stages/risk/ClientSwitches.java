package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.stages.table.LongTable;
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

  long getCount() {
    return table.size();
  }

  boolean isEngaged(long clientHash) {
    return table.size() > 0 && clientHash != 0 && table.findRow(clientHash) != LongTable.ABSENT;
  }

  /** Applies the {@code KillSwitch} that {@code input} is on. */
  Reason setSwitch(BatchReader input, boolean engaged) {
    int offset = KillSwitchClient.getNameOffset(input);
    long hash = KillSwitchClient.hashName(input.getBuffer(), offset);
    if (engaged == isEngaged(hash)) {
      return Reason.OK;
    }
    if (!engaged) {
      table.removeRow(table.findRow(hash));
      return Reason.OK;
    }
    if (table.size() == MAX_COUNT) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    Arrays.fill(name.byteArray(), (byte) 0);
    name.putBytes(0, input.getBuffer(), offset + 1, input.getBuffer().getByte(offset));
    int row = table.insertRow(hash);
    for (int column = 0; column < COLUMN_COUNT; column++) {
      table.setValue(row, column, name.getLong(column * Long.BYTES));
    }
    return Reason.OK;
  }

  int findNextRow(int fromRow) {
    return table.findNextRow(fromRow);
  }

  void encodeName(int row, ControlStateEncoder state) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      name.putLong(column * Long.BYTES, table.getValue(row, column));
    }
    int length = name.capacity();
    while (name.getByte(length - 1) == 0) {
      length--;
    }
    state.putClient(name.byteArray(), 0, length);
  }
}
