package dev.orderpipe.sequencer;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells a backup the newest stable checkpoint. Its request is an empty bulk message. */
public final class RestorePointServer {
  /**
   * One member's answer.
   *
   * @param lastChangeSequence its newest record, other than those that take a checkpoint
   * @param point null until the member has seen a checkpoint become stable
   */
  public record Answer(long lastChangeSequence, @Nullable RestorePoint point) {}

  /** Shorter than every request of the log. */
  private static final byte[] SEED_REQUEST = {0};

  private byte[] checkpointSnapshot = {};

  /** The first state of a split's child, until it has a later stable checkpoint. */
  private volatile byte @Nullable [] seed;

  private volatile boolean caughtUp;
  private volatile long lastChangeSequence;
  private volatile @Nullable Stable stable;

  private record Stable(ByteBuffer snapshot, StageDigests digests) {}

  RestorePointServer() {}

  /** Blocks until {@code sequencer} answers. */
  public static Answer fetchAnswer(BulkTransport transport, NodeId sequencer) throws IOException {
    byte[] response = transport.exchange(sequencer, new byte[0]);
    byte[] state = Arrays.copyOfRange(response, Long.BYTES, response.length);
    return new Answer(
        ByteBuffer.wrap(response).getLong(), state.length == 0 ? null : new RestorePoint(state));
  }

  /**
   * Returns the first checkpoint of a split's child, or nothing if its group has moved on.
   * Blocking.
   */
  public static Optional<RestorePoint> fetchSeed(BulkTransport transport, NodeId sequencer)
      throws IOException {
    byte[] state = transport.exchange(sequencer, SEED_REQUEST);
    return state.length == 0 ? Optional.empty() : Optional.of(new RestorePoint(state));
  }

  /** Returns a thread-safe handler that passes all other requests to {@code next}. */
  public Network.BulkHandler createHandler(Network.BulkHandler next) {
    return (request, response) -> {
      boolean isSeedRequest = Arrays.equals(request, SEED_REQUEST);
      if (request.length > 0 && !isSeedRequest) {
        next.handle(request, response);
        return;
      }
      byte[] currentSeed = seed;
      if (isSeedRequest && currentSeed != null) {
        response.append(currentSeed);
        return;
      }
      if (!caughtUp) {
        throw new IOException("it has not caught up with its group");
      } else if (isSeedRequest) {
        return;
      }
      Stable current = stable;
      response.append(ByteBuffer.allocate(Long.BYTES).putLong(lastChangeSequence).array());
      if (current != null) {
        response.append(
            RestorePoint.create(current.snapshot().array(), current.digests()).getEncodedState());
      }
    };
  }

  /** A member that is still replaying its log would name too low a sequence number. */
  void setCaughtUp(boolean isCaughtUp) {
    if (caughtUp != isCaughtUp) {
      caughtUp = isCaughtUp;
    }
  }

  void recordCheckpoint(byte[] snapshot) {
    checkpointSnapshot = snapshot;
  }

  /** The log of a restored cluster starts with a snapshot that is stable already. */
  void recordBase(long index, byte[] snapshot, SequencerState state) {
    StableCheckpoint checkpoint = state.getCheckpoints().getStable();
    seed = checkpoint.index() == index && state.getSites().isUnforkedChild() ? snapshot : null;
    checkpointSnapshot = snapshot;
    stable =
        checkpoint.index() == index
            ? new Stable(ByteBuffer.wrap(snapshot), checkpoint.digests())
            : null;
  }

  void recordEntry(long lastSequence, @Nullable ControlRecord record) {
    if (record instanceof ControlRecord.CheckpointStable checkpoint) {
      seed = null;
      stable = new Stable(ByteBuffer.wrap(checkpointSnapshot), checkpoint.digests());
    } else if (!(record instanceof ControlRecord.Checkpoint)) {
      lastChangeSequence = lastSequence;
    }
  }
}
