package dev.orderpipe.client;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket for gateways with consecutive IDs on one polling thread. Their sessions stay
 * independent, but share each datagram to and from a node, which makes them cost the cluster about
 * as much as one gateway.
 */
public final class GatewayConnection implements Agent, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayConnection.class);

  private final Queue<PartitionLink> flushQueue = new ArrayDeque<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final HandlerFailures handlerFailures = new HandlerFailures();
  private final Environment environment;
  private final List<ClusterAccess> accesses;
  private final List<PartitionLink> links = new ArrayList<>();
  private final SplitLocator splits =
      new SplitLocator(links, this::getPartitionMap, this::addSplit);
  private final SharedSocket socket;
  private final BatchPool pool;

  /** That of {@link #accesses}, with the splits since then. */
  private volatile ClusterConfig config;

  private boolean polling;
  private long pollNs;

  /** Binds the socket. {@code accesses} are those of up to 255 gateways, in ascending order. */
  public GatewayConnection(Environment environment, List<ClusterAccess> accesses)
      throws IOException {
    if (splitIntoRanges(accesses).size() != 1) {
      throw Arguments.createError(
          "accesses",
          "1 to 255 consecutive gateways of one cluster",
          accesses.stream().map(ClusterAccess::principal).toList());
    }
    this.environment = environment;
    this.accesses = List.copyOf(accesses);
    config = accesses.getFirst().config();
    pool = new BatchPool(config.datagramBytes());
    socket =
        new SharedSocket(
            environment.getNetwork().openDatagramSocket(config.getClientAddress()),
            links::size,
            partition -> links.get(partition).receiveDatagram(pollNs));
    while (links.size() < config.getPartitionCount()) {
      addLink(config);
    }
  }

  /**
   * Divides {@code accesses}, in their order, into the fewest lists that can share a connection.
   */
  public static List<List<ClusterAccess>> splitIntoRanges(List<ClusterAccess> accesses) {
    List<List<ClusterAccess>> ranges = new ArrayList<>();
    for (ClusterAccess access : accesses) {
      if (ranges.isEmpty() || !canExtendRange(ranges.getLast(), access)) {
        ranges.add(new ArrayList<>());
      }
      ranges.getLast().add(access);
    }
    return ranges;
  }

  /** Starts to open the sessions of one of this connection's gateways, unless it is open. */
  public Gateway openGateway(int gatewayId, GatewaySettings settings, ResultHandler handler) {
    int firstId = accesses.getFirst().principal();
    Ranges.checkRange("gatewayId", gatewayId, firstId, accesses.getLast().principal());
    if (gateways.stream().anyMatch(gateway -> gateway.getPrincipal() == gatewayId)) {
      throw new IllegalStateException("gateway " + gatewayId + " is already open");
    }
    return new Gateway(
        this, /* ownsConnection= */ false, accesses.get(gatewayId - firstId), settings, handler);
  }

  /** See {@link Gateway#getPartitionMap}. Thread-safe. */
  public PartitionMap getPartitionMap() {
    return config.getPartitionMap();
  }

  /** Returns the configuration with all splits that this connection knows. Thread-safe. */
  public ClusterConfig getConfig() {
    return config;
  }

  /** Sends and receives for all open gateways. */
  @Override
  public int doWork(long nowNs) {
    if (polling) {
      throw new IllegalStateException("a ResultHandler must not call doWork or runCycle");
    }
    int workCount;
    polling = true;
    pollNs = nowNs;
    try {
      workCount = socket.poll();
      for (int index = 0; index < gateways.size(); index++) {
        workCount += gateways.get(index).runTimers(nowNs);
      }
      flushLinks();
    } finally {
      polling = false;
    }
    // A gateway that closes removes itself, and its result handler may close others.
    for (int index = gateways.size() - 1;
        index >= 0;
        index = Math.min(index, gateways.size()) - 1) {
      gateways.get(index).finishPoll();
    }
    handlerFailures.throwFirstFailure();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int index = 0; index < gateways.size(); index++) {
      deadlineNs = Math.min(deadlineNs, gateways.get(index).getNextDeadlineNs());
    }
    return deadlineNs;
  }

  /** Closes all gateways and the socket. A result handler must not call it. */
  @Override
  public void close() {
    try (socket) {
      List.copyOf(gateways).forEach(Gateway::closeSessions);
    }
    if (!polling) {
      handlerFailures.throwFirstFailure();
    }
  }

  Environment getEnvironment() {
    return environment;
  }

  HandlerFailures getHandlerFailures() {
    return handlerFailures;
  }

  BatchPool getPool() {
    return pool;
  }

  PartitionLink getLink(int partition) {
    return links.get(partition);
  }

  boolean isMapCurrent() {
    return splits.isCurrent();
  }

  boolean isPolling() {
    return polling;
  }

  void addGateway(Gateway gateway) {
    gateways.add(gateway);
  }

  void removeGateway(Gateway gateway) {
    gateways.remove(gateway);
    flushLinks();
  }

  private void addLink(ClusterConfig linkConfig) {
    int principal = accesses.getFirst().principal();
    List<KeySource> keys = accesses.stream().map(ClusterAccess::key).toList();
    Transport transport =
        Transport.forClients(
            environment,
            socket.createView(),
            linkConfig.getTransportSettings(links.size()),
            principal,
            keys);
    links.add(new PartitionLink(transport, principal, keys.size(), flushQueue, splits));
  }

  private void addSplit(Split split, Site childSite) {
    LOG.info(
        "Partition {} was split at sequence number {}. Partition {} is at {}",
        split.parent(),
        split.forkSequence(),
        split.child(),
        childSite.getSequencerAddress(0));
    ClusterConfig extended =
        config.withSplit(split, new PartitionConfig(childSite.nodeAddresses()));
    addLink(extended);
    if (childSite.id() != extended.getSiteId()) {
      links.getLast().getTransport().getSlotChannel().moveToSite(childSite);
    }
    // Another thread that finds the child in a gateway's map must find it in config.
    config = extended;
    gateways.forEach(gateway -> gateway.addSplit(split));
    for (int partition = 0; partition < split.child(); partition++) {
      links.get(partition).resumeReplies(pollNs);
    }
  }

  private void flushLinks() {
    for (PartitionLink link = flushQueue.poll(); link != null; link = flushQueue.poll()) {
      link.flush(pollNs);
    }
  }

  private static boolean canExtendRange(List<ClusterAccess> range, ClusterAccess next) {
    ClusterAccess last = range.getLast();
    return last.principal() != Principals.OPERATOR
        && last.hasFirstIssue()
        && next.hasFirstIssue()
        && next.principal() == last.principal() + 1
        && next.config().clusterId() == last.config().clusterId()
        && range.size() < Transport.MAX_RANGE_SIZE;
  }
}
