package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Network.BulkHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The links between all processes, and their faults. Processes are identified by name. */
public final class SimulatedNetwork {
  /** Sees every datagram as it is sent. */
  public interface Filter {
    /** Returns false to drop the datagram. May modify {@code data}. */
    boolean acceptDatagram(String sourceName, String targetName, byte[] data);
  }

  record Listener(SimulatedProcess process, BulkHandler handler) {}

  private static final class Link {
    final Host source;
    final Host target;
    double lossProbability;
    long lastArrivalNs;

    Link(Host source, Host target) {
      this.source = source;
      this.target = target;
    }
  }

  private static final class Host {
    final Map<String, Link> linksByTarget = new HashMap<>();
    double inboundLossProbability;
    double outboundLossProbability;
    long minOutboundDelayNs;
    long maxOutboundDelayNs;
    int maxDatagramBytes = Integer.MAX_VALUE;
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, Host> hosts = new HashMap<>();
  private final PortTable<SimulatedSocket> sockets = new PortTable<>();
  private final PortTable<Listener> listeners = new PortTable<>();
  private NetworkConditions conditions = NetworkConditions.RELIABLE;
  private Consumer<byte[]> bulkObserver = _ -> {};
  private Filter filter = (_, _, _) -> true;

  SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  public void setFilter(Filter filter) {
    this.filter = filter;
  }

  /** Shows each request and response of the TCP exchanges to {@code observer}. */
  public void setBulkObserver(Consumer<byte[]> observer) {
    bulkObserver = observer;
  }

  void observeBulkMessage(byte[] message) {
    bulkObserver.accept(message);
  }

  /** Sets the additional loss in one direction. A probability of 1 is a one-way partition. */
  public void setLinkLoss(String sourceName, String targetName, double probability) {
    getLink(sourceName, targetName).lossProbability = probability;
  }

  public void setInboundLoss(String name, double probability) {
    getHost(name).inboundLossProbability = probability;
  }

  public void setOutboundLoss(String name, double probability) {
    getHost(name).outboundLossProbability = probability;
  }

  /** Delays each datagram of a process independently, so unequal bounds also reorder them. */
  public void setOutboundDelay(String name, Duration min, Duration max) {
    getHost(name).minOutboundDelayNs = min.toNanos();
    getHost(name).maxOutboundDelayNs = max.toNanos();
  }

  /** Drops the longer datagrams from and to a process, as a switch port with a small MTU does. */
  public void setMaxDatagramBytes(String name, int maxBytes) {
    getHost(name).maxDatagramBytes = maxBytes;
  }

  /** Cuts both directions between two processes. */
  public void partition(String firstName, String secondName) {
    setLinkLoss(firstName, secondName, 1);
    setLinkLoss(secondName, firstName, 1);
  }

  /** Cuts all links of one process. */
  public void isolate(String name) {
    setInboundLoss(name, 1);
    setOutboundLoss(name, 1);
  }

  /**
   * Ends all partitions and all loss and delay of single links and processes. Conditions and filter
   * stay.
   */
  public void heal() {
    for (Host host : hosts.values()) {
      host.inboundLossProbability = 0;
      host.outboundLossProbability = 0;
      host.maxOutboundDelayNs = 0;
      host.maxDatagramBytes = Integer.MAX_VALUE;
      host.linksByTarget.values().forEach(link -> link.lossProbability = 0);
    }
  }

  PortTable<SimulatedSocket> getSockets() {
    return sockets;
  }

  PortTable<Listener> getListeners() {
    return listeners;
  }

  double getDeliveryProbability(String sourceName, String targetName) {
    return getDeliveryProbability(getLink(sourceName, targetName));
  }

  private double getDeliveryProbability(Link link) {
    return (1 - conditions.lossProbability())
        * (1 - link.source.outboundLossProbability)
        * (1 - link.lossProbability)
        * (1 - link.target.inboundLossProbability);
  }

  long sampleLatencyNs() {
    return random.nextLong(conditions.minLatencyNs(), conditions.maxLatencyNs() + 1);
  }

  void sendDatagram(SimulatedSocket source, InetSocketAddress targetAddress, byte[] data) {
    SimulatedSocket target = sockets.find(targetAddress);
    if (target == null) {
      return;
    }
    String sourceName = source.getProcessName();
    String targetName = target.getProcessName();
    Link link = getLink(sourceName, targetName);
    if (!filter.acceptDatagram(sourceName, targetName, data)
        || data.length > link.source.maxDatagramBytes
        || data.length > link.target.maxDatagramBytes
        || random.nextDouble() >= getDeliveryProbability(link)) {
      return;
    }
    long changeCount = sockets.getChangeCount();
    Runnable arrival =
        () -> {
          // A delayed datagram can reach a restarted process.
          SimulatedSocket receiver =
              sockets.getChangeCount() == changeCount ? target : sockets.find(targetAddress);
          if (receiver != null) {
            receiver.enqueueDatagram(source.getLocalAddress(), data);
          }
        };
    link.lastArrivalNs = Math.max(link.lastArrivalNs, scheduler.getNowNs() + sampleLatencyNs());
    long delayNs = link.lastArrivalNs - scheduler.getNowNs() + sampleOutboundDelayNs(link.source);
    boolean reordered = random.nextDouble() < conditions.reorderProbability();
    scheduler.schedule(delayNs + (reordered ? sampleReorderDelayNs() : 0), arrival);
    if (random.nextDouble() < conditions.duplicationProbability()) {
      scheduler.schedule(delayNs + sampleReorderDelayNs(), arrival);
    }
  }

  private long sampleOutboundDelayNs(Host source) {
    return source.maxOutboundDelayNs == 0
        ? 0
        : random.nextLong(source.minOutboundDelayNs, source.maxOutboundDelayNs + 1);
  }

  private long sampleReorderDelayNs() {
    return random.nextLong(conditions.maxReorderDelayNs() + 1);
  }

  private Host getHost(String name) {
    return hosts.computeIfAbsent(name, _ -> new Host());
  }

  private Link getLink(String sourceName, String targetName) {
    Host source = getHost(sourceName);
    return source.linksByTarget.computeIfAbsent(
        targetName, name -> new Link(source, getHost(name)));
  }
}
