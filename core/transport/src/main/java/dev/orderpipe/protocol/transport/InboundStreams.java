package dev.orderpipe.protocol.transport;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recently used streams of one source, and the totals over all its streams. */
final class InboundStreams {
  /** Covers restarts, a gateway that runs twice, and concurrent operator commands. */
  static final int CAPACITY = 16;

  /** The most recently used stream is first. */
  private final List<InboundStream> streams = new ArrayList<>();

  private final OverflowFilter overflows;
  private long receivedCount;
  private long lostCount;

  InboundStreams(OverflowFilter overflows) {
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
  boolean acceptDatagram(InboundStream stream, long counter, int datagramCount, long nowNs) {
    if (!stream.replayWindow.add(counter)) {
      return false;
    }
    // A missing packet counts as one lost datagram, so the ratio is that of the network.
    receivedCount += datagramCount;
    lostCount +=
        overflows.subtractOverflows(stream.lossDetector.countLosses(counter, nowNs), nowNs);
    if (streams.indexOf(stream) != 0) {
      if (!streams.remove(stream) && streams.size() == CAPACITY) {
        streams.removeLast();
      }
      streams.addFirst(stream);
    }
    return true;
  }

  long getReceivedCount() {
    return receivedCount;
  }

  long getLostCount() {
    return lostCount;
  }
}
