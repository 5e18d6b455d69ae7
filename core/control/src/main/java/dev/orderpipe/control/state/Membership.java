package dev.orderpipe.control.state;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Which slots are ejected, why, and how often they were ejected in succession. */
public final class Membership {
  static final int ENCODED_BYTES = NodeId.COUNT * (Short.BYTES + Integer.BYTES + Long.BYTES);

  /** A node that stayed admitted for this long starts again with the shortest probation. */
  private static final long BACKOFF_RESET_MICROS = TimeUnit.SECONDS.toMicros(30);

  private final EjectionCause[] causes = new EjectionCause[NodeId.COUNT];
  private final int[] ejectionCounts = new int[NodeId.COUNT];
  private final long[] readmittedMicros = new long[NodeId.COUNT];

  Membership() {
    Arrays.fill(causes, EjectionCause.NONE);
  }

  public EjectionCause getCause(NodeId node) {
    return causes[node.index()];
  }

  public boolean isEjected(NodeId node) {
    return getCause(node) != EjectionCause.NONE;
  }

  /** Counts the ejections, other than for silence, since the node last stayed admitted for 30 s. */
  public int getEjectionCount(NodeId node) {
    return ejectionCounts[node.index()];
  }

  void setCause(NodeId node, EjectionCause cause, long timestampMicros) {
    int index = node.index();
    if (cause == EjectionCause.NONE) {
      readmittedMicros[index] = timestampMicros;
    } else if (!isEjected(node)) {
      boolean repeated = timestampMicros - readmittedMicros[index] < BACKOFF_RESET_MICROS;
      ejectionCounts[index] =
          (repeated ? ejectionCounts[index] : 0) + (cause == EjectionCause.SILENCE ? 0 : 1);
    } else if (causes[index] == EjectionCause.SILENCE) {
      ejectionCounts[index]++;
    }
    causes[index] = cause;
  }

  void admitAllNodes() {
    Arrays.fill(causes, EjectionCause.NONE);
  }

  void setMember(NodeId node, EjectionCause cause, int ejectionCount, long readmissionMicros) {
    causes[node.index()] = cause;
    ejectionCounts[node.index()] = ejectionCount;
    readmittedMicros[node.index()] = readmissionMicros;
  }

  void writeTo(ByteBuffer output) {
    for (int i = 0; i < NodeId.COUNT; i++) {
      output.putShort(causes[i].value()).putInt(ejectionCounts[i]).putLong(readmittedMicros[i]);
    }
  }

  void readFrom(ByteBuffer input) {
    for (int i = 0; i < NodeId.COUNT; i++) {
      causes[i] = EjectionCause.get(input.getShort());
      ejectionCounts[i] = input.getInt();
      readmittedMicros[i] = input.getLong();
    }
  }
}
