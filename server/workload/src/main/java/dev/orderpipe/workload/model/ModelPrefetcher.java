package dev.orderpipe.workload.model;

import dev.orderpipe.workload.RequestValues;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a group of requests will read into the processor cache. It has one short loop per
 * dependent cache miss, so that the misses overlap, and changes no model.
 */
public final class ModelPrefetcher {
  public static final int MAX_GROUP_SIZE = 128;

  private final ModelAccount[] accounts = new ModelAccount[MAX_GROUP_SIZE];

  // Each has only the objects that exist.
  private final ModelOrder[] orders = new ModelOrder[MAX_GROUP_SIZE];
  private final ModelAccount[] holders = new ModelAccount[MAX_GROUP_SIZE];
  private final ModelSymbol[] symbols = new ModelSymbol[MAX_GROUP_SIZE];
  private final @Nullable ModelPosition[] positions = new ModelPosition[2 * MAX_GROUP_SIZE];
  private int accountCount;
  private int orderCount;
  private int symbolCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long sink;

  public void addRequest(BrokerModel model, RequestValues request, ModelAccount account) {
    accounts[accountCount++] = account;
    ModelOrder order = model.getOrders().getFirstProbe(request.orderKey);
    if (order != null) {
      orders[orderCount++] = order;
    } else if (model.getControls().hasInstruments()) {
      ModelSymbol symbol = model.getControls().findSymbol(request.symbol);
      if (symbol != null) {
        holders[symbolCount] = account;
        symbols[symbolCount++] = symbol;
      }
    }
  }

  /** Loads the state of the added requests, and removes them. */
  public void loadGroup() {
    sink = loadAccountsAndOrders() + loadNeighbours() + loadPositions();
    accountCount = 0;
    orderCount = 0;
    symbolCount = 0;
  }

  private long loadAccountsAndOrders() {
    long sum = 0;
    for (int i = 0; i < accountCount; i++) {
      sum += accounts[i].id + accounts[i].openOrderCount + accounts[i].status.value();
    }
    for (int i = 0; i < orderCount; i++) {
      sum += orders[i].quantity + orders[i].sequence + orders[i].side.value();
    }
    return sum;
  }

  /** Loads the orders whose links an opening or a closing changes. */
  private long loadNeighbours() {
    long sum = 0;
    for (int i = 0; i < accountCount; i++) {
      sum += loadLinks(accounts[i].firstOrder);
    }
    for (int i = 0; i < orderCount; i++) {
      sum += loadLinks(orders[i].previousOfAccount) + loadLinks(orders[i].nextOfAccount);
    }
    return sum;
  }

  private long loadPositions() {
    for (int i = 0; i < symbolCount; i++) {
      positions[i] = holders[i].getFirstProbe(symbols[i].index);
    }
    for (int i = 0; i < orderCount; i++) {
      positions[symbolCount + i] = orders[i].position;
    }
    long sum = 0;
    for (int i = 0; i < symbolCount + orderCount; i++) {
      ModelPosition position = positions[i];
      sum += position == null ? 0 : position.symbolIndex + position.collateral;
    }
    return sum;
  }

  private static int loadLinks(@Nullable ModelOrder order) {
    return order == null || order.previousOfAccount == null ? 0 : 1;
  }
}
