package dev.orderpipe.protocol.transport;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recently used streams of one source, and the totals over all its streams. */
final class InboundStreams {
  /** Covers restarts, and a gateway that runs twice. */
  static final int CAPACITY = 16;

  /** Covers two streams of each operator session. */
  static final int OPERATOR_CAPACITY = 512;

  /** The most recently used stream is first. */
  private final List<InboundStream> streams = new ArrayList<>();

  private final ProvenAddresses addresses = new ProvenAddresses();
  private final int capacity;
  private final OverflowFilter overflows;
  private long receivedCount;
  private long lostCount;

  InboundStreams(int capacity, OverflowFilter overflows) {
    this.capacity = capacity;
    this.overflows = overflows;
  }

  @Nullable InboundStream findStream(long bootId, int streamId) {
    for (int i = 0; i < streams.size(); i++) {
      InboundStream stream = streams.get(i);
      if (stream.bootId == bootId && stream.streamId == streamId) {
        return stream;
      }
    }
    return null;
  }

  /** Records an authentic datagram of a known or new stream. Returns false for a replay. */
  boolean acceptDatagram(InboundStream stream, long counter, long nowNs) {
    if (!stream.replayWindow.add(counter)) {
      return false;
    }
    // Counts packets, not their fragments. With segmentation offload one drop takes all fragments,
    // so a ratio to the fragments would show 1% loss as 0.1%.
    receivedCount++;
    lostCount +=
        overflows.subtractOverflows(stream.lossDetector.countLosses(counter, nowNs), nowNs);
    if (streams.indexOf(stream) != 0) {
      if (!streams.remove(stream) && streams.size() == capacity) {
        addresses.removeProcess(streams.removeLast().bootId);
      }
      streams.addFirst(stream);
    }
    return true;
  }

  /** Empty unless the source is a client. */
  ProvenAddresses getAddresses() {
    return addresses;
  }

  long getReceivedCount() {
    return receivedCount;
  }

  long getLostCount() {
    return lostCount;
  }
}
