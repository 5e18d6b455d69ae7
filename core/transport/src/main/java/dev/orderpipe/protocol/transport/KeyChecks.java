package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules about generations and revocations to each authentic packet, and starts the
 * {@link KeyExchange} that a packet calls for. It allocates nothing while all peers agree.
 */
final class KeyChecks {
  /** Until then, the nodes that have not heard from a client still answer with its previous key. */
  private static final long PREVIOUS_KEY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final Identity identity;
  private final PeerKeys keys;
  private final KeyExchange exchange;
  private final Clock clock;
  private final int partition;

  /** By endpoint. */
  private final long[] nextMessageNs;

  /** By node: the boot that is known to have this node's table, and the last one asked, or 0. */
  private final long[] informedBootIds = new long[NodeId.COUNT];

  private final long[] offeredBootIds = new long[NodeId.COUNT];

  /** Whether this is a sequencer whose table has any change. */
  private boolean spreadsTable;

  // At a client.
  private int generation;
  private long previousKeyEndNs;

  /** One bit for each node that does not know this client's generation or range. */
  private int uninformedNodes;

  KeyChecks(Identity identity, KeyExchange exchange, Clock clock) {
    this.identity = identity;
    this.exchange = exchange;
    this.clock = clock;
    keys = identity.keys();
    partition = identity.settings().partition();
    nextMessageNs = new long[identity.getPeerCount()];
    generation = keys.selectGeneration(keys.getFirstPrincipal());
    exchange.setChangeListener(this::onKeysChanged);
    onKeysChanged();
  }

  void onUnknownKey(EnvelopeDecoder envelope, InetSocketAddress source) {
    if (Endpoints.isNode(envelope.source())) {
      markUninformed(envelope.source());
      exchange.fetchGeneration(partition, envelope.keyId(), source);
    } else if ((byte) (envelope.keyId() - keys.selectGeneration(Principals.NODES)) > 0) {
      exchange.reloadKeys();
    }
  }

  /** Takes an authentic packet. */
  @Nullable Rejection checkPacket(EnvelopeDecoder envelope, InetSocketAddress source) {
    int packetGeneration = keys.findGeneration(envelope.keyId());
    if (!identity.isNode()) {
      boolean isPrevious = packetGeneration < generation;
      if (isPrevious || envelope.extraGatewayCount() < identity.getExtraGatewayCount()) {
        markUninformed(envelope.source());
      }
      return isPrevious && clock.getMonotonicNs() > previousKeyEndNs ? Rejection.UNKNOWN_KEY : null;
    } else if (Endpoints.isNode(envelope.source())) {
      spreadTable(envelope, packetGeneration, source);
      return null;
    } else if (envelope.extraGatewayCount() > 0) {
      // Each gateway is checked where a message selects it.
      keys.recordClientKey(Endpoints.toPrincipal(envelope.source()), packetGeneration, 0);
      return null;
    }
    return admitClient(envelope.source(), envelope, source) ? null : Rejection.REVOKED_KEY;
  }

  /** Returns whether a client of an authentic packet may send, and tells it if its key is old. */
  boolean admitClient(int endpoint, EnvelopeDecoder envelope, InetSocketAddress source) {
    int principal = Endpoints.toPrincipal(endpoint);
    int packetGeneration = keys.findGeneration(envelope.keyId());
    int issue = envelope.keyIssue();
    if (keys.isRevoked(principal, issue)) {
      if (tryBeginMessage(endpoint)) {
        exchange.sendDatagram(
            new SlotDatagram(
                partition, principal, packetGeneration, issue, new KeyMessage.Revoked()),
            source);
      }
      return false;
    }
    keys.recordClientKey(principal, packetGeneration, issue);
    int active = keys.selectGeneration(Principals.NODES);
    if (packetGeneration < active) {
      keys.getKeyrings().getFirst().recordOutdatedUse(principal, clock.getMonotonicNs());
      if (tryBeginMessage(endpoint)) {
        exchange.sendMessage(
            partition, principal, new KeyMessage.Offer(0, active, KeyTable.INITIAL, false), source);
      }
    }
    return true;
  }

  /** Takes another node's answer to {@link #spreadTable}. */
  void onStatus(KeyMessage.Status status) {
    for (int node = 0; node < NodeId.COUNT; node++) {
      if (offeredBootIds[node] == status.nonce() && status.table().includes(keys.getTable())) {
        informedBootIds[node] = status.nonce();
      }
    }
  }

  /** Removes and returns the endpoint of a node to which this client should send, or -1. */
  int pollUninformedNode() {
    int node = uninformedNodes == 0 ? -1 : Integer.numberOfTrailingZeros(uninformedNodes);
    uninformedNodes &= uninformedNodes - 1;
    return node;
  }

  /**
   * A sequencer has the table from its log. A packet under a newer generation shows a newer one.
   */
  private void spreadTable(
      EnvelopeDecoder envelope, int packetGeneration, InetSocketAddress source) {
    int node = envelope.source();
    if (((spreadsTable && informedBootIds[node] != envelope.bootId())
            || packetGeneration > keys.getTable().getActiveGeneration())
        && tryBeginMessage(node)) {
      offeredBootIds[node] = envelope.bootId();
      exchange.offerTable(partition, envelope.bootId(), source);
    }
  }

  private void onKeysChanged() {
    if (identity.isNode()) {
      Arrays.fill(informedBootIds, 0);
      spreadsTable =
          NodeId.ALL.get(identity.endpoint()).role() == Role.SEQUENCER
              && !keys.getTable().equals(KeyTable.INITIAL);
    } else if (generation != keys.selectGeneration(keys.getFirstPrincipal())) {
      generation = keys.selectGeneration(keys.getFirstPrincipal());
      previousKeyEndNs = clock.getMonotonicNs() + PREVIOUS_KEY_TIMEOUT_NS;
    }
  }

  private void markUninformed(int node) {
    uninformedNodes |= identity.isNode() ? 0 : 1 << node;
  }

  private boolean tryBeginMessage(int endpoint) {
    long nowNs = clock.getMonotonicNs();
    if (nowNs < nextMessageNs[endpoint]) {
      return false;
    }
    nextMessageNs[endpoint] = nowNs + KeyExchange.RETRY_INTERVAL_NS;
    return true;
  }
}
