package dev.orderpipe.consensus.store;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.store.codec.SnapshotHeaderDecoder;
import dev.orderpipe.consensus.store.codec.SnapshotHeaderEncoder;
import dev.orderpipe.protocol.Buffer;
import java.util.Arrays;

/** The state after one committed entry. Immutable. */
public final class Snapshot {
  static final int MAX_STATE_BYTES = 1 << 20;

  private static final int HEADER_BYTES = SnapshotHeaderEncoder.BLOCK_LENGTH;

  private final long index;
  private final long digest;
  private final byte[] state;

  /** Takes ownership of {@code state}. */
  public Snapshot(long index, long digest, byte[] state) {
    check(state.length <= MAX_STATE_BYTES, "a snapshot fits", state.length, MAX_STATE_BYTES);
    this.index = index;
    this.digest = digest;
    this.state = state;
  }

  /** Returns the base of a log that was never trimmed. */
  static Snapshot createInitial() {
    return new Snapshot(0, 0, new byte[0]);
  }

  public static Snapshot decode(byte[] bytes) {
    SnapshotHeaderDecoder header =
        new SnapshotHeaderDecoder()
            .wrap(new Buffer(bytes), 0, HEADER_BYTES, SnapshotHeaderDecoder.SCHEMA_VERSION);
    return new Snapshot(
        header.index(), header.digest(), Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  public byte[] encode() {
    Buffer buffer = new Buffer(HEADER_BYTES + state.length);
    new SnapshotHeaderEncoder().wrap(buffer, 0).index(index).digest(digest);
    buffer.putBytes(HEADER_BYTES, state, 0, state.length);
    return buffer.byteArray();
  }

  public long getIndex() {
    return index;
  }

  public long getDigest() {
    return digest;
  }

  public byte[] copyState() {
    return state.clone();
  }
}
