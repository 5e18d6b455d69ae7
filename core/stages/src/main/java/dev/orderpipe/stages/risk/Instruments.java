package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * The symbols that are listed, have a reference price, or are referred to by row. It has a cursor
 * on the one that was selected last, and the getters of a symbol without a row return its defaults.
 *
 * <p>A symbol's <i>code</i> is one long. Up to 8 characters are their own code, so a credit
 * account's order needs no row for them. A longer symbol's code is its row with the sign bit.
 */
final class Instruments extends RowCursor {
  /** The first 8 characters, combined with a hash of any others so that the keys differ here. */
  private static final int MIXED_FIRST_WORD = 0;

  private static final int SECOND_WORD = 1;
  private static final int THIRD_WORD = 2;
  static final int KEY_COLUMN_COUNT = 3;

  /** The multiplier, which is 0 unless it is listed, above the flags. */
  private static final int LISTING = 3;

  private static final int PRICE = 4;
  private static final int PRICE_MICROS = 5;

  /** The positions, and the orders with a long symbol's code. */
  private static final int REFERENCE_COUNT = 6;

  static final int COLUMN_COUNT = 7;

  private static final long STATUS_MASK = 3;
  private static final long IS_SHORTABLE = 1 << 2;
  private static final int MULTIPLIER_SHIFT = 8;

  private final RiskSettings settings;

  // The key of the symbol that was selected by its text.
  private long selectedKey;
  private long selectedSecondWord;
  private long selectedThirdWord;

  Instruments(LongTable table, RiskSettings settings) {
    super(table);
    this.settings = settings;
  }

  /** Returns column 0 of a symbol's row. No ASCII word has the sign bit, so it is never 0. */
  static long toRowKey(long first, long second, long third) {
    return second == 0 ? first : first ^ hashSuffix(second, third);
  }

  static long toRowKey(PlannedRequest request) {
    return toRowKey(request.getSymbolWord(0), request.getSymbolWord(1), request.getSymbolWord(2));
  }

  int getCount() {
    return table.size();
  }

  int getRowCount() {
    return table.getRowCount();
  }

  void selectSymbol(PlannedRequest request) {
    long first = request.getSymbolWord(0);
    if (request.getSymbolLength() > Long.BYTES) {
      selectSymbol(first, request.getSymbolWord(1), request.getSymbolWord(2));
    } else if (request.instrumentRow == ABSENT
        || first == 0
        || moveTo(request.instrumentRow).getValue(MIXED_FIRST_WORD) != first) {
      selectSymbol(first, 0, 0);
    }
  }

  void selectSymbol(TextField symbol) {
    selectSymbol(symbol.getWord(0), symbol.getWord(1), symbol.getWord(2));
  }

  void selectCode(long code) {
    if (code < 0) {
      moveTo((int) code);
    } else {
      selectSymbol(code, 0, 0);
    }
  }

  /** Returns whether the selected symbol has a row or can get one. */
  boolean hasRoom(boolean mayUseReserve) {
    return !isAbsent() || RiskSettings.hasRoom(table, settings.getMaxInstruments(), mayUseReserve);
  }

  /** Returns the selected symbol's row, which it creates if needed. */
  int ensureRow() {
    if (isAbsent()) {
      insertKey(selectedKey, selectedSecondWord);
      setValue(THIRD_WORD, selectedThirdWord);
    }
    return getRow();
  }

  /** Returns the code of the selected symbol, and keeps it valid until {@link #releaseCode}. */
  long acquireCode() {
    if (getKeyColumn(SECOND_WORD) == 0) {
      return getRowKey();
    }
    addReferences(ensureRow(), 1);
    return Long.MIN_VALUE | getRow();
  }

  void releaseCode(long code) {
    if (code < 0) {
      addReferences((int) code, -1);
    }
  }

  /** Does not move the cursor, but may remove the row. */
  void addReferences(int row, int difference) {
    int selectedRow = getRow();
    moveTo(row).addToValue(REFERENCE_COUNT, difference);
    Invariants.check(getReferenceCount() >= 0, "a released symbol has a reference", row, 0);
    if ((getReferenceCount() | getValue(LISTING) | getPrice()) == 0) {
      table.removeRow(row);
    }
    moveTo(selectedRow);
  }

  long getReferenceCount() {
    return getValue(REFERENCE_COUNT);
  }

  long getRowKey() {
    return getKeyColumn(MIXED_FIRST_WORD);
  }

  /** Does not move the cursor. */
  long getRowKey(int row) {
    return table.getValue(row, MIXED_FIRST_WORD);
  }

  /** Returns 8 characters of the selected symbol, as {@link TextField#getWord} does. */
  long getWord(int wordIndex) {
    return wordIndex > 0
        ? getKeyColumn(wordIndex)
        : toRowKey(getRowKey(), getKeyColumn(SECOND_WORD), getKeyColumn(THIRD_WORD));
  }

  /** Writes the selected symbol to the start of {@code target}, and returns its length. */
  int copySymbol(Buffer target) {
    int length = 0;
    for (int i = 0; i < ForwardedRequest.SYMBOL_WORD_COUNT; i++) {
      long word = getWord(i);
      target.putLong(i * Long.BYTES, word);
      length += Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    }
    return length;
  }

  boolean isListed() {
    return getValue(LISTING) != 0;
  }

  InstrumentStatus getStatus() {
    return InstrumentStatus.get((short) (getValue(LISTING) & STATUS_MASK));
  }

  boolean isShortable() {
    return (getValue(LISTING) & IS_SHORTABLE) != 0;
  }

  long getMultiplier() {
    return Math.max(1, getValue(LISTING) >>> MULTIPLIER_SHIFT);
  }

  /** Returns the last reference price, or 0. */
  long getPrice() {
    return getValue(PRICE);
  }

  long getPriceMicros() {
    return getValue(PRICE_MICROS);
  }

  boolean hasFreshPrice(long nowMicros, long maxAgeMicros) {
    return getPrice() != 0 && nowMicros - getValue(PRICE_MICROS) <= maxAgeMicros;
  }

  void setPrice(long price, long nowMicros) {
    ensureRow();
    setValue(PRICE, price);
    setValue(PRICE_MICROS, nowMicros);
  }

  void setListing(InstrumentStatus status, long multiplier, boolean isShortable) {
    ensureRow();
    settings.listedCount.add(isListed() ? 0 : 1);
    setValue(
        LISTING,
        (multiplier << MULTIPLIER_SHIFT) | (isShortable ? IS_SHORTABLE : 0) | status.value());
  }

  private void selectSymbol(long first, long second, long third) {
    selectedKey = toRowKey(first, second, third);
    selectedSecondWord = second;
    selectedThirdWord = third;
    moveTo(table.size() == 0 ? ABSENT : table.findRow(selectedKey, second, third));
  }

  private long getKeyColumn(int column) {
    if (!isAbsent()) {
      return getValue(column);
    }
    return column == MIXED_FIRST_WORD
        ? selectedKey
        : column == SECOND_WORD ? selectedSecondWord : selectedThirdWord;
  }

  private static long hashSuffix(long second, long third) {
    return BatchDigest.HASHER.hashLongLongToLong(second, third) | Long.MIN_VALUE;
  }
}
