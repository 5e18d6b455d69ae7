package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.RowCursor;

/**
 * Represents a symbol by one long, its <i>code</i>. Up to 8 characters are their own code. A longer
 * symbol has a row while an order's row refers to it, and its code is that row with the sign bit.
 */
final class Symbols {
  /** The code of an absent symbol. */
  static final long NONE = 0;

  /** Is no symbol's code: a long symbol has no row. */
  static final long NO_ROW = -1;

  /** The first 8 characters, combined with a hash of the others so that the keys differ here. */
  private static final int MIXED_FIRST_WORD = 0;

  private static final int SECOND_WORD = 1;
  private static final int THIRD_WORD = 2;
  static final int KEY_COLUMN_COUNT = 3;
  private static final int REFERENCE_COUNT = 3;
  static final int COLUMN_COUNT = 4;

  private static final int MIN_CAPACITY = 16_384;

  private final LongTable table;
  private final RowCursor cursor;
  private final RiskSettings settings;
  private final long[] newRow = new long[COLUMN_COUNT];

  Symbols(LongTable table, RiskSettings settings) {
    this.table = table;
    cursor = table.createCursor();
    this.settings = settings;
  }

  int getLongSymbolCount() {
    return table.size();
  }

  long getCapacity() {
    return settings.getSideRowLimit(MIN_CAPACITY);
  }

  /** Returns the code of the request's symbol, {@link #NONE} or {@link #NO_ROW}. */
  long findCode(ForwardedRequest request) {
    return request.getSymbolLength() <= Long.BYTES
        ? request.getSymbolWord(0)
        : findLongSymbol(request);
  }

  /** Like {@link #findCode}, and adds a reference. Returns {@link #NO_ROW} if the table is full. */
  long acquireCode(ForwardedRequest request) {
    return request.getSymbolLength() <= Long.BYTES
        ? request.getSymbolWord(0)
        : acquireLongSymbol(findLongSymbol(request));
  }

  void releaseCode(long code) {
    if (code < 0) {
      releaseLongSymbol((int) code);
    }
  }

  /** Returns 8 characters of a symbol, as {@link ForwardedRequest#getSymbolWord} does. */
  long getWord(long code, int wordIndex) {
    if (code >= 0) {
      return wordIndex == 0 ? code : 0;
    }
    cursor.moveTo((int) code);
    return wordIndex > 0
        ? cursor.getValue(wordIndex)
        : cursor.getValue(MIXED_FIRST_WORD)
            ^ hashSuffix(cursor.getValue(SECOND_WORD), cursor.getValue(THIRD_WORD));
  }

  /** Leaves the symbol's key in {@link #newRow}. */
  private long findLongSymbol(ForwardedRequest request) {
    long second = request.getSymbolWord(SECOND_WORD);
    long third = request.getSymbolWord(THIRD_WORD);
    newRow[MIXED_FIRST_WORD] = request.getSymbolWord(0) ^ hashSuffix(second, third);
    newRow[SECOND_WORD] = second;
    newRow[THIRD_WORD] = third;
    int row = table.findRow(newRow[MIXED_FIRST_WORD], second, third);
    return row == ABSENT ? NO_ROW : Long.MIN_VALUE | row;
  }

  private long acquireLongSymbol(long code) {
    if (code == NO_ROW && table.size() >= getCapacity()) {
      return NO_ROW;
    }
    cursor.moveTo(code == NO_ROW ? table.insertRow(newRow) : (int) code);
    cursor.addToValue(REFERENCE_COUNT, 1);
    return Long.MIN_VALUE | cursor.getRow();
  }

  private void releaseLongSymbol(int row) {
    long count = cursor.moveTo(row).getValue(REFERENCE_COUNT);
    Invariants.check(count > 0, "an order's symbol has a reference", row, count);
    if (count == 1) {
      table.removeRow(row);
    } else {
      cursor.addToValue(REFERENCE_COUNT, -1);
    }
  }

  /** No ASCII word has the sign bit, so a key's column 0 is never 0. */
  private static long hashSuffix(long second, long third) {
    return BatchDigest.HASHER.hashLongLongToLong(second, third) | Long.MIN_VALUE;
  }
}
