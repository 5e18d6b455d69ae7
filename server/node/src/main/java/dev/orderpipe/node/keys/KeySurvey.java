package dev.orderpipe.node.keys;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.KeyMessage.Peers;
import dev.orderpipe.protocol.slot.KeyMessage.Status;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.KeyExchange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends one offer to every node and supervisor again and again, and keeps their latest answers. It
 * learns of replacements, spares and the other site from those.
 */
final class KeySurvey implements Agent, KeyExchange.Link {
  private static final long MIN_ROUND_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Spreads the answers of thousands of nodes, so that they fit the socket's buffer. */
  private static final long SEND_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(250);

  /** A process is silent after this many unanswered offers. */
  private static final int MAX_UNANSWERED_COUNT = 10;

  private static final int MAX_DATAGRAMS_PER_POLL = 64;

  /** The processes that share one key file. */
  record Machine(long siteId, InetAddress host) {}

  /** One process. {@code status} answers the current offer. */
  static final class Target {
    final long siteId;
    final int partition;
    final InetSocketAddress address;
    @Nullable Status status;
    int unansweredCount;

    Target(long siteId, int partition, InetSocketAddress address) {
      this.siteId = siteId;
      this.partition = partition;
      this.address = address;
    }

    boolean isSilent() {
      return unansweredCount >= MAX_UNANSWERED_COUNT;
    }

    Machine getMachine() {
      return new Machine(siteId, address.getAddress());
    }
  }

  private record Group(long siteId, int partition) {}

  private record Members(int slotTableVersion, List<InetSocketAddress> addresses) {}

  private final Map<InetSocketAddress, Target> targets = new LinkedHashMap<>();
  private final Map<Group, Members> nodesByGroup = new HashMap<>();
  private final Set<Long> sitesWithSupervisors = new HashSet<>();
  private final Queue<Target> round = new ArrayDeque<>();
  private final Environment environment;
  private final ClusterConfig config;
  private final Keyring keyring;
  private final DatagramSocket socket;
  private final KeyExchange exchange;

  private KeyTable table = KeyTable.INITIAL;
  private int generation;
  private long nonce;
  private long nextRoundNs;
  private long nextSendNs;
  private long lastReturnNs = Long.MIN_VALUE;

  /** With an operator's {@code keyring}, the offers only ask for the answers. */
  KeySurvey(Environment environment, ClusterConfig config, Keyring keyring) throws IOException {
    this.environment = environment;
    this.config = config;
    this.keyring = keyring;
    socket = environment.getNetwork().openDatagramSocket(config.getClientAddress());
    exchange =
        new KeyExchange(
            environment,
            Primitives.create(environment),
            config.clusterId(),
            new PeerKeys(List.of(keyring)),
            this);
    for (int partition = 0; partition < config.getPartitionCount(); partition++) {
      setNodes(
          new Group(config.getSiteId(), partition),
          new Members(
              config.getSlotTable(partition).getVersion(),
              NodeId.ALL.stream().map(getNodeOf(partition)).toList()));
    }
    if (!config.isSingleMachine()) {
      for (Host host : config.getHosts()) {
        addTarget(config.getSiteId(), 0, config.replacement().getSupervisorAddress(host.address()));
      }
    }
    startOffer(keyring.getKeys().getSendingGeneration());
  }

  /** Offers {@code offeredGeneration} and the keyring's table, and discards the earlier answers. */
  void startOffer(int offeredGeneration) {
    generation = offeredGeneration;
    nonce = environment.getRandom().nextLong();
    targets.values().forEach(target -> target.status = null);
    round.clear();
    nextRoundNs = 0;
    environment.wakeUp();
  }

  Collection<Target> getTargets() {
    return targets.values();
  }

  /** Returns when a process last answered after an outage. */
  long getLastReturnNs() {
    return lastReturnNs;
  }

  /** Returns the union of the tables in all answers so far. */
  KeyTable getTable() {
    return table;
  }

  @Override
  public int doWork(long nowNs) {
    exchange.refreshKeys();
    int workCount = socket.receive(this::onDatagram, MAX_DATAGRAMS_PER_POLL);
    if (round.isEmpty() && nowNs >= nextRoundNs) {
      round.addAll(targets.values());
      nextRoundNs = nowNs + MIN_ROUND_NS;
    }
    if (!round.isEmpty() && nowNs >= nextSendNs) {
      sendOffer(round.remove());
      nextSendNs = nowNs + SEND_INTERVAL_NS;
      workCount++;
    }
    socket.flush();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return round.isEmpty() ? nextRoundNs : nextSendNs;
  }

  @Override
  public long getSiteId() {
    return config.getSiteId();
  }

  @Override
  public void sendDatagram(InetSocketAddress target, byte[] data) {
    socket.send(target, data, 0, data.length);
  }

  @Override
  public Peers listPeers() {
    return new Peers(getSiteId(), 0, List.copyOf(targets.keySet()), List.of(), 0, List.of());
  }

  private void sendOffer(Target target) {
    target.unansweredCount++;
    boolean listsSupervisors =
        !sitesWithSupervisors.contains(target.siteId) && target.partition == 0;
    exchange.sendMessage(
        target.partition,
        keyring.getPrincipal(),
        new KeyMessage.Offer(nonce, generation, keyring.getKeys().table(), listsSupervisors),
        target.address);
  }

  private void onDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
    SlotDatagram datagram = exchange.acceptDatagram(source, data, offset, length);
    Target target = targets.get(source);
    if (datagram != null
        && datagram.principal() == keyring.getPrincipal()
        && datagram.message() instanceof Status status
        && status.nonce() == nonce
        && target != null) {
      if (target.unansweredCount > MAX_UNANSWERED_COUNT / 2) {
        lastReturnNs = environment.getClock().getMonotonicNs();
      }
      target.status = status;
      target.unansweredCount = 0;
      table = table.merge(status.table());
      addPeers(status.peers(), target.partition);
    }
  }

  private void addPeers(Peers peers, int partition) {
    if (!peers.nodes().isEmpty()) {
      setNodes(
          new Group(peers.siteId(), partition),
          new Members(peers.slotTableVersion(), peers.nodes()));
    }
    if (peers.otherSiteId() != 0) {
      // That site's own nodes know their replacements.
      setNodes(new Group(peers.otherSiteId(), partition), new Members(-1, peers.otherNodes()));
    }
    for (InetSocketAddress supervisor : peers.supervisors()) {
      sitesWithSupervisors.add(peers.siteId());
      addTarget(peers.siteId(), 0, supervisor);
    }
  }

  private void setNodes(Group group, Members members) {
    Members known = nodesByGroup.get(group);
    if (known == null || members.slotTableVersion() > known.slotTableVersion()) {
      if (known != null) {
        known.addresses().stream()
            .filter(address -> !members.addresses().contains(address))
            .forEach(targets::remove);
      }
      nodesByGroup.put(group, members);
      members.addresses().forEach(address -> addTarget(group.siteId(), group.partition(), address));
    }
  }

  private void addTarget(long siteId, int partition, InetSocketAddress address) {
    targets.computeIfAbsent(address, _ -> new Target(siteId, partition, address));
  }

  private Function<NodeId, InetSocketAddress> getNodeOf(int partition) {
    return node -> config.getNode(partition, node).address();
  }
}
