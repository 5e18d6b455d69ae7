package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Encrypted, unreliable messages between the nodes and clients of one partition. Used by the
 * polling thread only. The caller owns and closes the socket.
 *
 * <p>A repeated datagram is dropped while the receiver remembers its sender's boot ID. It forgets
 * that on a restart, so every protocol must be safe under arbitrary delay and duplication.
 */
public final class Transport {
  /** The most gateways that can share datagrams. */
  public static final int MAX_RANGE_SIZE = 255;

  private final DatagramSocket socket;
  private final SlotChannel slotChannel;
  private final PeerCiphers ciphers;
  private final DatagramVerifier verifier;
  private final Inbox inbox;
  private final Outboxes outboxes;
  private final BulkTransport bulkTransport;
  private final WakeUpFilter wakeUpFilter;
  private final Identity identity;

  /** A client calls any operator 0, and this is the difference from its key's principal. */
  private final int principalOffset;

  private Transport(
      Environment environment, DatagramSocket socket, Identity identity, int principalOffset) {
    this.principalOffset = principalOffset;
    this.socket = socket;
    this.identity = identity;
    NodeDirectory directory = identity.directory();
    Primitives primitives = Primitives.create(environment);
    slotChannel =
        new SlotChannel(
            environment,
            primitives,
            (target, data) -> socket.send(target, data, 0, data.length),
            identity);
    ciphers = new PeerCiphers(environment, primitives, identity);
    GatewayRanges ranges = new GatewayRanges(identity);
    verifier = new DatagramVerifier(identity, ciphers, directory, new OverflowFilter(socket));
    outboxes =
        new Outboxes(
            socket,
            identity,
            ciphers,
            ranges,
            slotChannel.getKeyChecks(),
            environment.getMetrics());
    identity.activeVersion().setFlushAction(outboxes::flush);
    inbox =
        new Inbox(
            environment,
            socket,
            identity,
            verifier,
            new AddressChallenges(identity, outboxes),
            ranges,
            slotChannel);
    wakeUpFilter = new WakeUpFilter(this, socket, directory, environment.getClock());
    bulkTransport = new BulkTransport(environment, socket.getLocalAddress(), identity, directory);
  }

  public static Transport forNode(
      Environment environment,
      DatagramSocket socket,
      TransportSettings settings,
      NodeId self,
      KeySource nodeKey) {
    return forNode(environment, socket, settings, self, nodeKey, VersionRange.THIS_BUILD);
  }

  public static Transport forNode(
      Environment environment,
      DatagramSocket socket,
      TransportSettings settings,
      NodeId self,
      KeySource nodeKey,
      VersionRange versions) {
    long bootId = environment.getRandom().nextLong();
    Identity identity =
        new Identity(
            settings,
            new NodeDirectory(settings),
            Endpoints.ofNode(self),
            bootId,
            new PeerKeys(List.of(nodeKey.openKeyring(Principals.NODES))),
            new ActiveVersion(versions));
    return new Transport(environment, socket, identity, /* principalOffset= */ 0);
  }

  /** {@code principal} is 0 for any operator, otherwise the gateway ID. */
  public static Transport forClient(
      Environment environment,
      DatagramSocket socket,
      TransportSettings settings,
      int principal,
      KeySource clientKey) {
    return forClients(environment, socket, settings, principal, List.of(clientKey));
  }

  /** With several {@code keys}, the gateways from {@code principal} on share their datagrams. */
  public static Transport forClients(
      Environment environment,
      DatagramSocket socket,
      TransportSettings settings,
      int principal,
      List<? extends KeySource> keys) {
    Ranges.checkRange("the number of keys", keys.size(), 1, MAX_RANGE_SIZE);
    List<Keyring> keyrings = new ArrayList<>();
    for (KeySource key : keys) {
      keyrings.add(key.openKeyring(principal + keyrings.size()));
    }
    long bootId = environment.getRandom().nextLong();
    Identity identity =
        new Identity(
            settings,
            new NodeDirectory(settings),
            Endpoints.ofClient(keyrings.getFirst().getPrincipal()),
            bootId,
            new PeerKeys(keyrings),
            new ActiveVersion(VersionRange.THIS_BUILD));
    return new Transport(
        environment, socket, identity, keyrings.getFirst().getPrincipal() - principal);
  }

  /**
   * Derives the keys of the gateways 1 to {@code gatewayCount} in advance. All are first needed at
   * once, which would stall a saturated one-core machine for over 500 ms. Nodes only.
   */
  public void deriveGatewayKeys(int gatewayCount) {
    for (int gatewayId = 1; gatewayId <= gatewayCount; gatewayId++) {
      ciphers.prepareCipher(Endpoints.ofClient(gatewayId));
      slotChannel.prepareTableUpdate(gatewayId);
    }
  }

  /** Delivers the messages of a bounded number of datagrams, and returns that number. */
  public int poll(MessageHandler handler) {
    if (identity.isNode()) {
      slotChannel.getKeyExchange().refreshKeys();
    }
    return inbox.poll(handler);
  }

  /** Returns the same instance on every call. */
  public Outbox getOutbox(NodeId node) {
    return outboxes.getOutbox(Endpoints.ofNode(node));
  }

  /** Addresses all members of the group but this node. Returns the same instance on every call. */
  public Outbox getGroupOutbox(Role role) {
    return outboxes.getOutbox(Endpoints.ofGroup(role));
  }

  /** Nodes only. All clients share one outbox, which is sent whenever its target changes. */
  public Outbox getClientOutbox(int principal, InetSocketAddress address) {
    return outboxes.getClientOutbox(Endpoints.ofClient(principal), address);
  }

  /** Sets the sender for the outboxes that are obtained from now on. Clients only. */
  public void selectGateway(int gatewayId) {
    outboxes.selectGateway(gatewayId + principalOffset);
  }

  /** Returns the principal that the message being delivered is for. Clients only. */
  public int getRecipient() {
    return inbox.getRecipient() - principalOffset;
  }

  /** Sends the messages of all outboxes. */
  public void flush() {
    outboxes.flush();
  }

  /** Keeps segmentation offload from joining the datagrams so far with the next one. */
  void flushSocket() {
    socket.flush();
  }

  /** Returns the largest message between nodes. */
  public int getMaxNodeMessageLength() {
    return identity.settings().getPacketBytes() - DatagramBuilder.OVERHEAD_BYTES;
  }

  /** Returns the largest message from or to a client, which must fit one datagram. */
  public int getMaxMessageLength() {
    return identity.settings().datagramBytes() - DatagramBuilder.OVERHEAD_BYTES;
  }

  /** Returns the limit for a message from or to a gateway. */
  public int getMaxGatewayMessageLength() {
    return getMaxMessageLength() - SelectingOutbox.OVERHEAD_BYTES;
  }

  /** Nodes only. */
  public NodeId getNode() {
    return NodeId.ALL.get(identity.endpoint());
  }

  /** Returns whether the current instances of two slots have the same IP address. */
  public boolean isSameHost(NodeId first, NodeId second) {
    NodeDirectory directory = identity.directory();
    return directory
        .getAddress(first)
        .getAddress()
        .equals(directory.getAddress(second).getAddress());
  }

  /** Returns the value that receivers get from {@link Sender#getBootId}. */
  public long getBootId() {
    return identity.bootId();
  }

  /** Returns the total of packets accepted from {@code node}. It never decreases. */
  public long getReceivedCount(NodeId node) {
    return verifier.getStreams(Endpoints.ofNode(node)).getReceivedCount();
  }

  /**
   * Returns the total of packets lost from {@code node}. It never decreases, lags by 30 to 60 ms to
   * exclude reordering, and excludes socket overflows, outages of over 32 packets, and the last
   * losses before an idle period.
   */
  public long getLostCount(NodeId node) {
    return verifier.getStreams(Endpoints.ofNode(node)).getLostCount();
  }

  /** Returns the keyring of this node, or of this client's first principal. */
  public Keyring getKeyring() {
    return identity.keys().getKeyrings().getFirst();
  }

  /** Returns the issue of the key with which {@code principal} sends to this node. */
  public int getKeyIssue(int principal) {
    return identity.keys().selectIssue(principal);
  }

  /**
   * Counts {@code principal} as using an old generation, unless its last packet had the active one.
   */
  public void recordKeyIfOutdated(int principal, long nowNs) {
    if (identity.keys().selectGeneration(principal)
        < identity.keys().selectGeneration(Principals.NODES)) {
      getKeyring().recordOutdatedUse(principal, nowNs);
    }
  }

  /** Returns whether this client has begun to fetch or store the successor of its key. */
  public boolean isFetchingKey() {
    return slotChannel.getKeyExchange().isFetchingKey();
  }

  /** Returns whether a node has told this client that the key of {@code principal} is revoked. */
  public boolean isKeyRevoked(int principal) {
    return slotChannel.getKeyExchange().isRevoked(principal + principalOffset);
  }

  public ActiveVersion getActiveVersion() {
    return identity.activeVersion();
  }

  public TransportSettings getSettings() {
    return identity.settings();
  }

  /** Nodes only. */
  public WakeUpFilter getWakeUpFilter() {
    return wakeUpFilter;
  }

  public SlotChannel getSlotChannel() {
    return slotChannel;
  }

  /** Nodes only. */
  public BulkTransport getBulkTransport() {
    return bulkTransport;
  }
}
