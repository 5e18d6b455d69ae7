package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node on a saturated machine wake up only for its own part in a round, because a wake-up
 * with cold caches costs more than the work. After a round, the node <em>defers</em> its timers and
 * most datagrams until the next one, or for {@link #MAX_DEFERRAL_NS}. Only its <em>sources</em> and
 * its workers still wake it up. Those are the upstream node on its machine, or for a sequencer the
 * other two. See journal/fixed-costs.md.
 */
public final class WakeUpFilter implements MessageHandler {
  /** Does not exceed the interval of a log member's statuses on such a machine. */
  public static final long MAX_DEFERRAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A repair or a prefetch takes round trips, which must not each wait for a round. */
  private static final long SUSPENSION_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Transport transport;
  private final DatagramSocket socket;
  private final NodeDirectory directory;
  private final Clock clock;
  private boolean isEnabled;

  /** The replica's source, or null at a sequencer. */
  private @Nullable NodeId upstreamNode;

  /** The addresses of the sources, as of {@code sourcesVersion} of the slot table. */
  private List<InetSocketAddress> sources = List.of();

  private int sourcesVersion;
  private long roundEndNs;
  private long suspensionEndNs;

  /** The end of the current deferral, or 0. */
  private long deferralEndNs;

  WakeUpFilter(Transport transport, DatagramSocket socket, NodeDirectory directory, Clock clock) {
    this.transport = transport;
    this.socket = socket;
    this.directory = directory;
    this.clock = clock;
  }

  public void enable() {
    isEnabled = true;
  }

  /** Returns whether any timer of this node can be {@link #MAX_DEFERRAL_NS} late. */
  public boolean isEnabled() {
    return isEnabled;
  }

  /** Must see every message that the node receives. */
  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    if (!isEnabled || node == null) {
      return;
    }
    switch (type) {
      case LOG_REPLICATE -> recordRound(null);
      case BATCH -> {
        if (transport.isSameHost(node, transport.getNode())) {
          recordRound(node);
        }
      }
      case NAK, REPAIR_END, READ_OVERRUN, PREFETCH_REQUESTS, PREFETCH_DONE, PREFETCH_DECISIONS ->
          suspensionEndNs = clock.getMonotonicNs() + SUSPENSION_NS;
      default -> {}
    }
  }

  /** Returns the time at which the successor of the latest received round is overdue. */
  public long getRoundEndNs() {
    return roundEndNs;
  }

  /** Starts, extends or ends the deferral. Is called at the end of each cycle. */
  public void deferUntil(long requestedEndNs, long nowNs) {
    if (!isEnabled) {
      return;
    }
    long endNs = Math.min(requestedEndNs, nowNs + MAX_DEFERRAL_NS);
    deferralEndNs = nowNs < endNs && nowNs >= suspensionEndNs ? endNs : 0;
    socket.setWakeUpSources(deferralEndNs == 0 ? List.of() : getSources());
  }

  /** Returns when to wake up for a timer at {@code deadlineNs}, and for the deferred datagrams. */
  public long filterDeadline(long deadlineNs) {
    return deferralEndNs == 0 ? deadlineNs : deferralEndNs;
  }

  private void recordRound(@Nullable NodeId source) {
    roundEndNs = clock.getMonotonicNs() + MAX_DEFERRAL_NS;
    if (source != null && (upstreamNode == null || source.index() != upstreamNode.index())) {
      upstreamNode = source;
      sources = List.of();
    }
  }

  private List<InetSocketAddress> getSources() {
    if (sources.isEmpty() || sourcesVersion != directory.getVersion()) {
      sourcesVersion = directory.getVersion();
      NodeId self = transport.getNode();
      List<NodeId> nodes =
          upstreamNode == null ? List.of(self.getPeer(0), self.getPeer(1)) : List.of(upstreamNode);
      sources = nodes.stream().map(directory::getAddress).toList();
    }
    return sources;
  }
}
