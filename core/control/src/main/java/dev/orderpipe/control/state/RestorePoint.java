package dev.orderpipe.control.state;

import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import java.util.Objects;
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

  public byte[] getEncodedState() {
    return encodedState.clone();
  }

  public StableCheckpoint getCheckpoint() {
    return state.getStableCheckpoint();
  }

  public long getSequence() {
    return state.getLastSequence();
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
