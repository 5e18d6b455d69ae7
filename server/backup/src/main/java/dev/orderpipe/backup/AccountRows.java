package dev.orderpipe.backup;

import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.SpreadsheetText;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.stages.risk.AccountVisitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one partition's accounts and positions. It must visit the numbers in ascending
 * order and then the names, and adds the numbers that were never used.
 */
final class AccountRows implements AccountVisitor {
  static final List<String> ACCOUNT_HEADER =
      List.of(
          "account",
          "balance",
          "exposure",
          "open_orders",
          "filled_exposure",
          "partition",
          "sequence",
          "account_type",
          "account_status");
  static final List<String> POSITION_HEADER =
      List.of("account", "symbol", "side", "quantity", "collateral", "partition", "sequence");

  private record Position(String symbol, boolean isShort, long quantity, long collateral) {}

  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparing(Position::symbol).thenComparing(Position::isShort);

  /** A writer takes a lock for each call, so it gets this many characters at once. */
  private static final int FLUSH_LENGTH = 1 << 15;

  private static final String ZERO_MONEY = Money.format(0);

  private final SpreadsheetText spreadsheet = new SpreadsheetText();
  private final Map<String, String> cellsBySymbol = new HashMap<>();
  private final Map<Enum<?>, String> cellsByConstant = new HashMap<>();
  private final StringBuilder accountLines = new StringBuilder();
  private final StringBuilder positionLines = new StringBuilder();

  /** Those of {@link #accountCell}. */
  private final List<Position> positions = new ArrayList<>();

  private final String logPositionCells;
  private final HashRange range;
  private final long maxNumber;
  private final Writer accountOutput;
  private final @Nullable Writer positionOutput;

  private String accountCell = "";
  private long nextNumber = 1;
  private long rowCount;

  AccountRows(
      int partition, RestorePoint point, Writer accountOutput, @Nullable Writer positionOutput) {
    logPositionCells = "," + partition + "," + point.getSequence();
    range = point.getRange();
    maxNumber = point.getAccountCount();
    this.accountOutput = accountOutput;
    this.positionOutput = positionOutput;
  }

  @Override
  public void visitAccount(
      long account,
      AccountType type,
      AccountStatus status,
      long balance,
      long exposure,
      long filledExposure,
      long openOrderCount) {
    addPositionLines();
    boolean isNamed = AccountIds.isNamed(account);
    addUnusedNumbers(isNamed ? maxNumber : Math.min(account - 1, maxNumber));
    nextNumber = isNamed ? nextNumber : account + 1;
    accountCell =
        isNamed
            ? spreadsheet.protectAccountName(AccountIds.format(account))
            : Long.toString(account);
    addAccountLine(accountCell, type, status, balance, exposure, filledExposure, openOrderCount);
  }

  @Override
  public void visitPosition(String symbol, boolean isShort, long quantity, long collateral) {
    if (positionOutput != null) {
      positions.add(new Position(symbol, isShort, quantity, collateral));
    }
  }

  /** Writes the remaining rows, and returns the number of accounts. */
  long finishRows() {
    addPositionLines();
    addUnusedNumbers(maxNumber);
    writeLines(accountLines, accountOutput, /* minLength= */ 0);
    writeLines(positionLines, positionOutput, /* minLength= */ 0);
    return rowCount;
  }

  private void addUnusedNumbers(long lastNumber) {
    for (; nextNumber <= lastNumber; nextNumber++) {
      if (range.containsAccount(nextNumber)) {
        addAccountLine(
            Long.toString(nextNumber), AccountType.CREDIT, AccountStatus.ACTIVE, 0, 0, 0, 0);
      }
    }
  }

  /** No cell of an account's row needs quotes. */
  private void addAccountLine(
      String account,
      AccountType type,
      AccountStatus status,
      long balance,
      long exposure,
      long filledExposure,
      long openOrderCount) {
    accountLines.append(account);
    appendMoney(accountLines, balance);
    appendMoney(accountLines, exposure).append(',').append(openOrderCount);
    appendMoney(accountLines, filledExposure).append(logPositionCells);
    accountLines.append(formatConstant(type)).append(formatConstant(status)).append('\n');
    writeLines(accountLines, accountOutput, FLUSH_LENGTH);
    rowCount++;
  }

  private void addPositionLines() {
    positions.sort(POSITION_ORDER);
    for (Position position : positions) {
      positionLines
          .append(accountCell)
          .append(',')
          .append(
              cellsBySymbol.computeIfAbsent(
                  position.symbol,
                  symbol -> Exports.CSV_FORMAT.format(spreadsheet.protectText(symbol))));
      positionLines
          .append(position.isShort ? ",sell_short," : ",buy,")
          .append(Quantities.format(position.quantity));
      appendMoney(positionLines, position.collateral).append(logPositionCells).append('\n');
    }
    positions.clear();
    writeLines(positionLines, positionOutput, FLUSH_LENGTH);
  }

  private String formatConstant(Enum<?> constant) {
    return cellsByConstant.computeIfAbsent(
        constant, key -> "," + key.name().toLowerCase(Locale.ROOT));
  }

  private static StringBuilder appendMoney(StringBuilder line, long money) {
    return line.append(',').append(money == 0 ? ZERO_MONEY : Money.format(money));
  }

  private static void writeLines(StringBuilder lines, @Nullable Writer output, int minLength) {
    if (output != null && lines.length() >= minLength) {
      try {
        output.append(lines);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      lines.setLength(0);
    }
  }
}
