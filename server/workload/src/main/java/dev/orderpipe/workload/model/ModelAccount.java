package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.record.AccountStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one account. {@link BrokerModel#getAccount} creates it, even if it does not exist.
 */
public final class ModelAccount {
  private static final @Nullable ModelPosition[] NO_POSITIONS = new ModelPosition[1];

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

  /** By the low bits of the symbol's index, with linear probing. It is at most half full. */
  private @Nullable ModelPosition[] positions = NO_POSITIONS;

  private int positionCount;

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
    return streamPositions()
        .flatMap(ModelPosition::streamSides)
        .filter(side -> side.quantity() != 0)
        .toList();
  }

  public List<ModelOrder> listOpenOrders() {
    return Stream.iterate(firstOrder, Objects::nonNull, order -> order.nextOfAccount).toList();
  }

  /** Returns the position that a search for {@code symbolIndex} reads first. */
  @Nullable ModelPosition getFirstProbe(int symbolIndex) {
    return positions[symbolIndex & (positions.length - 1)];
  }

  ModelPosition getPosition(ModelSymbol symbol) {
    ModelPosition position = positions[findSlot(symbol.index)];
    if (position == null) {
      if (2 * ++positionCount > positions.length) {
        List<ModelPosition> existing = streamPositions().toList();
        positions = new ModelPosition[Math.max(4, 2 * positions.length)];
        existing.forEach(moved -> positions[findSlot(moved.symbolIndex)] = moved);
      }
      position = new ModelPosition(symbol);
      positions[findSlot(symbol.index)] = position;
    }
    return position;
  }

  /** Makes this an account of the partition with {@code controls}. Its group moves with it. */
  void moveTo(ModelControls controls) {
    firm.addExposure(-exposure);
    firm = controls.firmExposure;
    firm.addExposure(exposure);
    streamPositions()
        .forEach(position -> position.symbol = controls.getSymbol(position.symbol.name));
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

  private Stream<ModelPosition> streamPositions() {
    return Arrays.stream(positions).flatMap(Stream::ofNullable);
  }

  private int findSlot(int symbolIndex) {
    int mask = positions.length - 1;
    for (int slot = symbolIndex & mask; ; slot = (slot + 1) & mask) {
      ModelPosition position = positions[slot];
      if (position == null || position.symbolIndex == symbolIndex) {
        return slot;
      }
    }
  }
}
