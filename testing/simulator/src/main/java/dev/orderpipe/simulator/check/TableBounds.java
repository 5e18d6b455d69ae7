package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestValues;
import java.util.HashSet;
import java.util.Set;

/**
 * When a table of {@code docs/reference/limits.md} may be full. Rows are freed at no specified
 * time, so it counts all that requests could ever have taken.
 */
public final class TableBounds {
  /** The least limit of positions and instruments. */
  public static final int MIN_ROW_COUNT = 16_384;

  /** The rows that only commands take, in a simulation. */
  private static final int MAX_COMMAND_ROW_COUNT = 12;

  private record PositionId(long account, String symbol) {}

  long maxOpenOrders;
  long maxAccountRows = Long.MAX_VALUE;
  private final Set<Long> accounts = new HashSet<>();
  private final Set<String> symbols = new HashSet<>();
  private final Set<PositionId> positions = new HashSet<>();

  TableBounds() {}

  void observeRequest(RequestValues request) {
    accounts.add(request.account);
    if (request.symbol != null) {
      symbols.add(request.symbol);
      positions.add(new PositionId(request.account, request.symbol));
    }
  }

  /**
   * Returns false for any other {@code reason}, and for the limit of open orders, which is exact.
   */
  boolean mayBeFull(Reason reason) {
    boolean mayLackSymbolRow = symbols.size() + MAX_COMMAND_ROW_COUNT > MIN_ROW_COUNT;
    return switch (reason) {
      case TOO_MANY_ACCOUNTS -> accounts.size() + MAX_COMMAND_ROW_COUNT > maxAccountRows;
      case TOO_MANY_POSITIONS -> positions.size() > MIN_ROW_COUNT || mayLackSymbolRow;
      case TOO_MANY_INSTRUMENTS, TOO_MANY_OPEN_ORDERS -> mayLackSymbolRow;
      default -> false;
    };
  }
}
