package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceRequest;
import dev.orderpipe.protocol.slot.SlotMessage.TableRequest;
import dev.orderpipe.protocol.slot.SlotMessage.TableUpdate;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SplitMessage;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transport's {@link SlotTable} current, and carries the other slot messages. Every
 * envelope names the version of its sender's table, and a difference makes the two ends exchange
 * the newer table, so nothing is sent while all agree. Polling thread only.
 */
public final class SlotChannel {
  /** Consumes the authentic messages that concern a replacement in progress. */
  public interface MessageListener {
    void onSlotMessage(SlotMessage message, int principal, InetSocketAddress source);
  }

  /** Consumes the authentic messages about sites. {@code principal} is that of the datagram. */
  public interface SiteListener {
    void onSiteMessage(SiteMessage message, int principal, InetSocketAddress source);
  }

  private static final long EXCHANGE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long GATEWAY_REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SEARCH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final Primitives primitives;
  private final KeyExchange keyExchange;
  private final KeyChecks keyChecks;
  private final Identity identity;
  private final NodeDirectory directory;

  /** By peer endpoint. */
  private final long[] nextExchangeNs;

  private BiConsumer<InetSocketAddress, byte[]> output;
  private Consumer<SlotTable> tableListener = this::adoptTable;
  private MessageListener messageListener = (_, _, _) -> {};
  private SiteListener siteListener = (_, _, _) -> {};
  private volatile SiteMap siteMap = SiteMap.INITIAL;
  private volatile List<SplitUpdate> splits = List.of();
  private volatile long splitsSequence;
  private long nextGatewayRequestNs;
  private long nextSearchNs;
  private int nextSupervisorIndex;

  SlotChannel(
      Environment environment,
      Primitives primitives,
      BiConsumer<InetSocketAddress, byte[]> output,
      Identity identity) {
    this.environment = environment;
    this.primitives = primitives;
    this.output = output;
    this.identity = identity;
    directory = identity.directory();
    nextExchangeNs = new long[identity.getPeerCount()];
    keyExchange =
        new KeyExchange(
            environment,
            primitives,
            identity.settings().clusterId(),
            identity.keys(),
            new KeyLink());
    keyChecks = new KeyChecks(identity, keyExchange, environment.getClock());
  }

  /** Returns a channel at table version 0 that receives its own messages, for warming up. */
  public SlotChannel createLoopback() {
    TransportSettings settings = identity.settings();
    Identity scratch =
        new Identity(
            settings,
            new NodeDirectory(settings),
            identity.endpoint(),
            0,
            new PeerKeys(identity.keys().getKeyrings()),
            identity.activeVersion());
    scratch.directory().setTable(SlotTable.INITIAL);
    SlotChannel loopback = new SlotChannel(environment, primitives, (_, _) -> {}, scratch);
    loopback.output = (target, data) -> loopback.acceptDatagram(target, data, 0, data.length);
    return loopback;
  }

  public SlotTable getTable() {
    return directory.getTable();
  }

  public InetSocketAddress getAddress(NodeId node) {
    return directory.getAddress(node);
  }

  /** Passes newer tables to {@code listener}, which calls {@link #adoptTable} when it is ready. */
  public void setTableListener(Consumer<SlotTable> listener) {
    tableListener = listener;
  }

  public void setMessageListener(MessageListener listener) {
    messageListener = listener;
  }

  public void setSiteListener(SiteListener listener) {
    siteListener = listener;
  }

  /** Returns the last argument of {@link #setSiteMap}. Thread-safe. */
  public SiteMap getSiteMap() {
    return siteMap;
  }

  public void setSiteMap(SiteMap map) {
    siteMap = map;
  }

  /** Returns the last list of {@link #setSplits}. Thread-safe. */
  public List<SplitUpdate> getSplits() {
    return splits;
  }

  /**
   * Returns a sequence number through which a later {@link #getSplits} is complete. Thread-safe.
   */
  public long getSplitsSequence() {
    return splitsSequence;
  }

  /** Publishes the splits of a sequencer's log through {@code sequence}, oldest first. */
  public void setSplits(List<SplitUpdate> committed, long sequence) {
    splits = committed;
    splitsSequence = sequence;
  }

  /** Returns the ID of the site whose nodes this transport addresses. */
  public long getSiteId() {
    return directory.getSiteId();
  }

  /** Addresses the nodes of {@code site}, and rejects the datagrams of any other. Clients only. */
  public void moveToSite(Site site) {
    Invariants.check(!identity.isNode(), "a node stays at its site");
    directory.setSite(site);
  }

  /** Handles a committed table as if it had been received. */
  public void offerTable(SlotTable table) {
    if (table.isNewerThan(getTable())) {
      tableListener.accept(table);
    }
  }

  /** Uses the addresses of {@code table}, if it is newer, and fences the earlier instances. */
  public void adoptTable(SlotTable table) {
    if (table.isNewerThan(getTable())) {
      directory.setTable(table);
      nextSearchNs = 0;
    }
  }

  /**
   * Asks all nodes and the next few supervisors for a newer table, at most once per second. Call it
   * while no sequencer answers.
   */
  public void searchTable(long nowNs) {
    if (nowNs >= nextSearchNs) {
      nextSearchNs = nowNs + SEARCH_INTERVAL_NS;
      keyExchange.reloadKeys();
      TableRequest request = new TableRequest(directory.getVersion());
      Stream.concat(NodeId.ALL.stream().map(this::getAddress), selectSupervisors().stream())
          .forEach(target -> sendMessage(request, getPrincipal(identity.endpoint()), target));
    }
  }

  /**
   * Sends {@code message}, at the latest in {@link Transport#flush}.
   *
   * @param principal see {@link SlotDatagram}
   */
  public void sendMessage(SlotMessage message, int principal, InetSocketAddress target) {
    keyExchange.sendMessage(identity.settings().partition(), principal, message, target);
  }

  /** Sends {@code message} from this node to one of {@code partition}. */
  public void sendToPartition(int partition, SplitMessage message, InetSocketAddress target) {
    keyExchange.sendMessage(partition, SlotDatagram.NODES, message, target);
  }

  /** Seals a table for {@code principal} without sending it, which caches that client's key. */
  void prepareTableUpdate(int principal) {
    keyExchange.encodeDatagram(
        keyExchange.createDatagram(0, principal, new TableUpdate(getTable())));
  }

  KeyExchange getKeyExchange() {
    return keyExchange;
  }

  KeyChecks getKeyChecks() {
    return keyChecks;
  }

  /** Reacts to an authentic envelope whose table version differs from the local one. */
  void exchangeTable(int peer, int peerVersion, InetSocketAddress address, long nowNs) {
    boolean peerIsNewer = peerVersion > directory.getVersion();
    if (isGateway(identity.endpoint())) {
      if (peerIsNewer) {
        requestTableAsGateway(peer, address, nowNs);
      }
    } else if (nowNs >= nextExchangeNs[peer]
        && !isGateway(peer)
        && (peerIsNewer || identity.isNode())) {
      nextExchangeNs[peer] = nowNs + EXCHANGE_INTERVAL_NS;
      sendMessage(
          peerIsNewer ? new TableRequest(directory.getVersion()) : new TableUpdate(getTable()),
          getPrincipal(identity.isNode() ? peer : identity.endpoint()),
          address);
    }
  }

  /**
   * All gateways notice a new table at once, and none needs it before the new instance has caught
   * up. So they get it only on request, and ask one node at a time.
   */
  private void requestTableAsGateway(int peer, InetSocketAddress address, long nowNs) {
    if (nowNs >= Math.max(nextGatewayRequestNs, nextExchangeNs[peer])) {
      nextGatewayRequestNs = nowNs + GATEWAY_REQUEST_INTERVAL_NS;
      nextExchangeNs[peer] = nowNs + SEARCH_INTERVAL_NS;
      sendMessage(
          new TableRequest(directory.getVersion()), getPrincipal(identity.endpoint()), address);
    }
  }

  @Nullable Rejection acceptDatagram(
      InetSocketAddress source, byte[] data, int offset, int length) {
    TransportSettings settings = identity.settings();
    SlotDatagram datagram = keyExchange.acceptDatagram(source, data, offset, length);
    if (datagram == null) {
      return Rejection.AUTHENTICATION_FAILURE;
    } else if (datagram.partition() != settings.partition()) {
      return Rejection.MISDIRECTED;
    } else if (identity.isNode() && !isPermittedAtNode(datagram)) {
      return Rejection.FORBIDDEN_TYPE;
    }
    switch (datagram.message()) {
      case TableRequest(int knownVersion) -> {
        if (knownVersion < directory.getVersion() && identity.isNode()) {
          sendMessage(new TableUpdate(getTable()), datagram.principal(), source);
        }
      }
      case TableUpdate(SlotTable table) -> offerTable(table);
      case KeyMessage message -> {
        if (message instanceof KeyMessage.Status status
            && datagram.principal() == SlotDatagram.NODES) {
          keyChecks.onStatus(status);
        }
      }
      case SiteMessage site -> siteListener.onSiteMessage(site, datagram.principal(), source);
      default -> messageListener.onSlotMessage(datagram.message(), datagram.principal(), source);
    }
    return null;
  }

  private List<InetSocketAddress> selectSupervisors() {
    List<InetSocketAddress> all = identity.settings().supervisorAddresses();
    List<InetSocketAddress> selected = new ArrayList<>();
    while (selected.size() < Math.min(all.size(), identity.settings().supervisorsPerSearch())) {
      selected.add(all.get(nextSupervisorIndex));
      nextSupervisorIndex = (nextSupervisorIndex + 1) % all.size();
    }
    return selected;
  }

  private static boolean isPermittedAtNode(SlotDatagram datagram) {
    return switch (datagram.message()) {
      case TableRequest _, SiteMessage.MapRequest _, SplitMessage.SplitRequest _, KeyMessage _ ->
          true;
      case ReplaceRequest _, SiteMessage.Command _, SplitMessage.SplitCommand _ ->
          Principals.isOperator(datagram.principal());
      default -> datagram.principal() == SlotDatagram.NODES;
    };
  }

  private static boolean isGateway(int endpoint) {
    return !Endpoints.isNode(endpoint) && !Principals.isOperator(Endpoints.toPrincipal(endpoint));
  }

  private static int getPrincipal(int endpoint) {
    return Endpoints.isNode(endpoint) ? SlotDatagram.NODES : Endpoints.toPrincipal(endpoint);
  }

  private final class KeyLink implements KeyExchange.Link {
    @Override
    public long getSiteId() {
      return directory.getSiteId();
    }

    @Override
    public void sendDatagram(InetSocketAddress target, byte[] data) {
      output.accept(target, data);
    }

    @Override
    public KeyMessage.Peers listPeers() {
      Site other = siteMap.getOtherSite(getSiteId());
      return new KeyMessage.Peers(
          getSiteId(),
          directory.getVersion(),
          NodeId.ALL.stream().map(directory::getAddress).toList(),
          identity.settings().supervisorAddresses(),
          other.exists() ? other.id() : 0,
          other.exists() ? other.nodeAddresses() : List.of());
    }
  }
}
