package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.ControlStateEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/** The clients that have a kill switch or a throttle, by the hash of the name, with a cursor. */
final class Clients extends RowCursor {
  private static final int NAME_HASH = 0;
  private static final int IS_KILLED = 1;
  private static final int ORDERS_PER_SECOND = 2;
  private static final RateWindow WINDOW = new RateWindow(3, 4);

  /** While its kill switch cancels: the ordinal of the orders' row that it has visited last. */
  private static final int CANCEL_ORDINAL = 5;

  private static final int FIRST_NAME_COLUMN = 6;
  private static final int NAME_COLUMN_COUNT = Limits.MAX_ID_LENGTH / Long.BYTES;
  static final int COLUMN_COUNT = FIRST_NAME_COLUMN + NAME_COLUMN_COUNT;

  static final int MAX_COUNT = 4096;

  private static final int CACHE_LENGTH = 1024;

  /** By the low bits of a name's hash: the row that the last search found. */
  private final int[] cachedRows = new int[CACHE_LENGTH];

  private final Buffer name = new Buffer(Limits.MAX_ID_LENGTH);
  private int engagedSwitchCount;

  /** {@code table} has been loaded. */
  Clients(LongTable table) {
    super(table);
    for (int ordinal = 0; ordinal < table.getRowCount(); ordinal++) {
      moveTo(ordinal);
      engagedSwitchCount += getNameHash() != 0 && isKilled() ? 1 : 0;
    }
  }

  long getCount() {
    return table.size();
  }

  int getEngagedSwitchCount() {
    return engagedSwitchCount;
  }

  /** Returns whether the client has a row. {@code nameHash} is 0 for a request without a client. */
  boolean selectClient(long nameHash) {
    if (nameHash == 0 || table.size() == 0) {
      return false;
    }
    int index = (int) nameHash & (CACHE_LENGTH - 1);
    if (moveTo(cachedRows[index]).getValue(NAME_HASH) != nameHash) {
      cachedRows[index] = moveTo(table.findRow(nameHash)).getRow();
    }
    return !isAbsent();
  }

  long getNameHash() {
    return getValue(NAME_HASH);
  }

  boolean isKilled() {
    return getValue(IS_KILLED) != 0;
  }

  boolean isThrottled(long nowMicros) {
    long limit = getValue(ORDERS_PER_SECOND);
    return limit != 0 && WINDOW.getCount(this, nowMicros) >= limit;
  }

  void countOrder(long nowMicros) {
    if (getValue(ORDERS_PER_SECOND) != 0) {
      WINDOW.countOrder(this, nowMicros);
    }
  }

  /** Returns 0 if the kill switch is not cancelling. */
  int getCancelOrdinal() {
    return (int) getValue(CANCEL_ORDINAL);
  }

  void setCancelOrdinal(int ordinal) {
    setValue(CANCEL_ORDINAL, ordinal);
  }

  /** The name's length byte is at {@code nameOffset}. An engaged client is then selected. */
  Reason decideSwitch(Buffer source, int nameOffset, boolean isEngaged) {
    if (!ensureRow(source, nameOffset)) {
      return isEngaged ? Reason.TOO_MANY_ACCOUNTS : Reason.OK;
    }
    if (isEngaged != isKilled()) {
      engagedSwitchCount += isEngaged ? 1 : -1;
      setValue(IS_KILLED, Flags.encode(isEngaged));
      setCancelOrdinal(0);
    }
    removeIfUnused();
    return Reason.OK;
  }

  Reason decideThrottle(Buffer source, int nameOffset, int ordersPerSecond) {
    if (!ensureRow(source, nameOffset)) {
      return ordersPerSecond != 0 ? Reason.TOO_MANY_ACCOUNTS : Reason.OK;
    }
    setValue(ORDERS_PER_SECOND, ordersPerSecond);
    WINDOW.clear(this);
    removeIfUnused();
    return Reason.OK;
  }

  int findOccupiedOrdinal(int ordinal) {
    return table.findOccupiedOrdinal(ordinal);
  }

  void encodeClient(int ordinal, ControlStateEncoder state) {
    moveTo(ordinal);
    for (int i = 0; i < NAME_COLUMN_COUNT; i++) {
      name.putLong(i * Long.BYTES, getValue(FIRST_NAME_COLUMN + i));
    }
    int length = name.capacity();
    while (name.getByte(length - 1) == 0) {
      length--;
    }
    state
        .scope(KillScope.CLIENT)
        .engaged(Flags.encode(isKilled()))
        .ordersPerSecond((int) getValue(ORDERS_PER_SECOND))
        .putClient(name.byteArray(), 0, length);
  }

  private boolean ensureRow(Buffer source, int nameOffset) {
    long hash = KillSwitchClient.hashName(source, nameOffset);
    if (selectClient(hash)) {
      return true;
    }
    if (table.size() == MAX_COUNT) {
      return false;
    }
    long[] columns = new long[COLUMN_COUNT];
    columns[NAME_HASH] = hash;
    TextField text = new TextField().wrap(source, nameOffset + 1, source.getByte(nameOffset));
    for (int i = 0; i * Long.BYTES < text.getLength(); i++) {
      columns[FIRST_NAME_COLUMN + i] = text.getWord(i);
    }
    moveTo(table.insertRow(columns));
    return true;
  }

  private void removeIfUnused() {
    if (!isKilled() && getValue(ORDERS_PER_SECOND) == 0) {
      table.removeRow(getRow());
    }
  }
}
