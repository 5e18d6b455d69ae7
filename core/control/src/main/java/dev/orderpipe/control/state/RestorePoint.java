package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.site.SiteMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A stable checkpoint as the start of a new log. Immutable. */
public final class RestorePoint {
  private final byte[] encodedState;
  private final SequencerState state = new SequencerState();

  /** Takes ownership of {@code encodedState}, a result of {@link #getEncodedState}. */
  public RestorePoint(byte[] encodedState) {
    this.encodedState = encodedState;
    state.restoreSnapshot(encodedState);
  }

  /** Combines the sequencer's snapshot at a checkpoint with the stages' digests there. */
  public static RestorePoint create(byte[] snapshot, StageDigests digests) {
    SequencerState state = new SequencerState();
    state.restoreSnapshot(snapshot);
    state.detachFromHistory(digests);
    return new RestorePoint(state.createSnapshot());
  }

  /** Returns the first state of a restored cluster, whose first leader starts a timeline. */
  public byte[] encodeRestoredState() {
    return encodeChangedState(
        copy -> {
          copy.getSites().markRestored();
          copy.setKeys(copy.getKeys().forNewNodeKey());
        });
  }

  /** Returns the first state of the standby site that {@link #getSiteMap} names. */
  public byte[] encodeStandbyState() {
    return encodeChangedState(copy -> copy.getSites().moveToStandby());
  }

  /** Returns the first state of the child of the split that {@link #getSplits} has pending. */
  public byte[] encodeChildState() {
    return encodeChangedState(
        copy -> copy.getSites().moveToChild(getSplits().getPendingPlan().attempt()));
  }

  public SplitState getSplits() {
    return state.getSplits();
  }

  private byte[] encodeChangedState(Consumer<SequencerState> change) {
    SequencerState copy = new SequencerState();
    copy.restoreSnapshot(encodedState);
    change.accept(copy);
    return copy.createSnapshot();
  }

  public SiteMap getSiteMap() {
    return state.getSites().getMap();
  }

  public byte[] getEncodedState() {
    return encodedState.clone();
  }

  public StableCheckpoint getCheckpoint() {
    return state.getCheckpoints().getStable();
  }

  public long getSequence() {
    return state.getLastSequence();
  }

  /** Returns the hashes that the partition owns at this point. */
  public HashRange getRange() {
    return getSplits().getRange(Objects.requireNonNull(state.getSettings()));
  }

  public long getAccountCount() {
    return Objects.requireNonNull(state.getSettings()).accountCount();
  }

  /** Returns the highest ID with which a gateway has ever opened a session, or 0. */
  public int getHighestGatewayId() {
    return IntStream.range(0, Sessions.COUNT)
        .filter(id -> Sessions.isGateway(id) && state.getSessions().getSession(id).number() != 0)
        .max()
        .orElse(0);
  }

  /** Returns the current date as yyyymmdd, or 0 if the log has none yet. */
  public int getTradingDay() {
    return TradingDays.fromEpochDay(state.getCalendar().getDays().currentDay());
  }
}
