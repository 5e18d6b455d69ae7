package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.record.AccountStatus;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one account. {@link BrokerModel#getAccount} creates it, even if it does not exist.
 */
public final class ModelAccount {
  final long id;
  final ExposureTotal group;
  private ExposureTotal firm;

  boolean isOpened;
  boolean isCash;
  AccountStatus status = AccountStatus.ACTIVE;
  boolean isKilled;
  ModelLimits limits = ModelLimits.NONE;
  long balance;

  /** Includes {@link #filledExposure}. */
  private long exposure;

  /** For a cash account, the collateral of all its positions. */
  private long filledExposure;

  /** Includes {@link #earlierOrderCount}. */
  long openOrderCount;

  @Nullable ModelOrder firstOrder;

  // The day orders that were open when the model began. No request names them.
  long earlierOrderCount;
  long earlierOrderExposure;

  /** The sequence number at which the model began to follow this account. */
  long initialSequence;

  private @Nullable Long2ObjectHashMap<ModelPosition> positionsBySymbolIndex;

  ModelAccount(long id, ExposureTotal group, ExposureTotal firm) {
    this.id = id;
    this.group = group;
    this.firm = firm;
  }

  public boolean isCash() {
    return isCash;
  }

  public AccountStatus getStatus() {
    return status;
  }

  public long getBalance() {
    return balance;
  }

  public AccountSnapshot getSnapshot() {
    return new AccountSnapshot(balance, exposure, filledExposure, openOrderCount);
  }

  long getExposure() {
    return exposure;
  }

  long getFilledExposure() {
    return filledExposure;
  }

  /** Omits the positions that are 0. */
  public List<ModelPosition.State> listPositions() {
    return positionsBySymbolIndex == null
        ? List.of()
        : positionsBySymbolIndex.values().stream()
            .flatMap(ModelPosition::streamSides)
            .filter(side -> side.quantity() != 0)
            .toList();
  }

  public List<ModelOrder> listOpenOrders() {
    return Stream.iterate(firstOrder, Objects::nonNull, order -> order.nextOfAccount).toList();
  }

  ModelPosition getPosition(ModelSymbol symbol) {
    if (positionsBySymbolIndex == null) {
      positionsBySymbolIndex = new Long2ObjectHashMap<>();
    }
    ModelPosition position = positionsBySymbolIndex.get(symbol.index);
    if (position == null) {
      position = new ModelPosition(symbol);
      positionsBySymbolIndex.put(symbol.index, position);
    }
    return position;
  }

  /** Makes this an account of the partition with {@code controls}. Its group moves with it. */
  void moveTo(ModelControls controls) {
    firm.addExposure(-exposure);
    firm = controls.firmExposure;
    firm.addExposure(exposure);
    if (positionsBySymbolIndex != null) {
      for (ModelPosition position : positionsBySymbolIndex.values()) {
        position.symbol = controls.getSymbol(position.symbol.name);
      }
    }
  }

  boolean isAvailable(long amount) {
    return balance >= exposure && amount <= balance - exposure;
  }

  void addExposure(long change) {
    exposure = Math.addExact(exposure, change);
    group.addExposure(change);
    firm.addExposure(change);
  }

  void addFilledExposure(long change) {
    addExposure(change);
    filledExposure += change;
  }

  void setExposures(long newExposure, long newFilledExposure) {
    addExposure(newExposure - exposure);
    filledExposure = newFilledExposure;
  }
}
