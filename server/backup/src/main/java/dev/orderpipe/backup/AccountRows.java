package dev.orderpipe.backup;

import dev.orderpipe.audit.SpreadsheetText;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.stages.risk.AccountVisitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one partition's accounts and positions, which it collects as an {@link
 * AccountVisitor}.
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

  private record State(
      AccountType type,
      AccountStatus status,
      long balance,
      long exposure,
      long filledExposure,
      long openOrderCount,
      List<Position> positions) {}

  private static final State UNUSED =
      new State(AccountType.CREDIT, AccountStatus.ACTIVE, 0, 0, 0, 0, List.of());

  private final Map<Long, State> statesByNumber = new HashMap<>();
  private final List<Map.Entry<String, State>> namedStates = new ArrayList<>();
  private final SpreadsheetText spreadsheet = new SpreadsheetText();
  private final int partition;
  private final long sequence;
  private final CSVPrinter accountOutput;
  private final @Nullable CSVPrinter positionOutput;
  private State lastState = UNUSED;

  AccountRows(
      int partition, long sequence, CSVPrinter accountOutput, @Nullable CSVPrinter positionOutput) {
    this.partition = partition;
    this.sequence = sequence;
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
    lastState =
        new State(
            type, status, balance, exposure, filledExposure, openOrderCount, new ArrayList<>());
    if (AccountIds.isNamed(account)) {
      namedStates.add(Map.entry(AccountIds.format(account), lastState));
    } else {
      statesByNumber.put(account, lastState);
    }
  }

  @Override
  public void visitPosition(String symbol, boolean isShort, long quantity, long collateral) {
    if (positionOutput != null) {
      lastState.positions.add(new Position(symbol, isShort, quantity, collateral));
    }
  }

  /**
   * Writes the partition's numbers up to {@code maxNumber}, and then its names. Returns their
   * count.
   */
  long writeRows(long maxNumber, HashRange range) throws IOException {
    long rowCount = namedStates.size();
    for (long account = 1; account <= maxNumber; account++) {
      if (range.containsAccount(account)) {
        writeAccount(Long.toString(account), statesByNumber.getOrDefault(account, UNUSED));
        rowCount++;
      }
    }
    namedStates.sort(Map.Entry.comparingByKey());
    for (Map.Entry<String, State> named : namedStates) {
      writeAccount(spreadsheet.protectAccountName(named.getKey()), named.getValue());
    }
    return rowCount;
  }

  private void writeAccount(String account, State state) throws IOException {
    accountOutput.printRecord(
        account,
        Money.format(state.balance),
        Money.format(state.exposure),
        state.openOrderCount,
        Money.format(state.filledExposure),
        partition,
        sequence,
        state.type.name().toLowerCase(Locale.ROOT),
        state.status.name().toLowerCase(Locale.ROOT));
    if (positionOutput == null || state.positions.isEmpty()) {
      return;
    }
    state.positions.sort(Comparator.comparing(Position::symbol).thenComparing(Position::isShort));
    for (Position position : state.positions) {
      positionOutput.printRecord(
          account,
          spreadsheet.protectText(position.symbol),
          position.isShort ? "sell_short" : "buy",
          Quantities.format(position.quantity),
          Money.format(position.collateral),
          partition,
          sequence);
    }
  }
}
