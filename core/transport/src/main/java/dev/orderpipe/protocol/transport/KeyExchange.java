package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyHandover;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.slot.KeyMessage;
import dev.orderpipe.protocol.slot.KeyMessage.HandoverGrant;
import dev.orderpipe.protocol.slot.KeyMessage.HandoverRequest;
import dev.orderpipe.protocol.slot.KeyMessage.Offer;
import dev.orderpipe.protocol.slot.KeyMessage.Peers;
import dev.orderpipe.protocol.slot.KeyMessage.Revoked;
import dev.orderpipe.protocol.slot.KeyMessage.Status;
import dev.orderpipe.protocol.slot.SlotCiphers;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens the slot datagrams of a node, a supervisor, a client or a command, and handles
 * the {@link KeyMessage}s among them. A process that hears of a newer generation looks for it in
 * its key file, and otherwise asks that peer for a {@link KeyHandover}. It has no timers, because
 * peers repeat what is not answered. Polling thread only. See journal/key-management.md.
 */
public final class KeyExchange {
  /** A client that has used an old key within this time has not followed a rotation. */
  public static final long OUTDATED_USE_NS = TimeUnit.SECONDS.toNanos(3);

  static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The process around the exchange. */
  public interface Link {
    long getSiteId();

    void sendDatagram(InetSocketAddress target, byte[] data);

    /** Only these can get a node key. */
    Peers listPeers();
  }

  private final Environment environment;
  private final long clusterId;
  private final PeerKeys keys;
  private final Link link;
  private final SlotCiphers ciphers;
  private final KeyWorker worker;

  /** At a client: the principals whose keys a node has reported as revoked. */
  private final BitSet revokedPrincipals = new BitSet();

  private Runnable changeListener = () -> {};
  private @Nullable KeyHandover handover;
  private int handoverKeyId;

  public KeyExchange(
      Environment environment, Primitives primitives, long clusterId, PeerKeys keys, Link link) {
    this.environment = environment;
    this.clusterId = clusterId;
    this.keys = keys;
    this.link = link;
    ciphers = new SlotCiphers(primitives, keys);
    worker = new KeyWorker(environment);
  }

  /** Sends with the usual key of {@code principal}. A client always sends as itself. */
  public void sendMessage(
      int partition, int principal, SlotMessage message, InetSocketAddress target) {
    sendDatagram(createDatagram(partition, principal, message), target);
  }

  public void sendDatagram(SlotDatagram datagram, InetSocketAddress target) {
    byte[] data = encodeDatagram(datagram);
    if (data != null) {
      link.sendDatagram(target, data);
    }
  }

  /**
   * Returns null unless the datagram has a valid key. Its {@link KeyMessage} is already handled.
   */
  public @Nullable SlotDatagram acceptDatagram(
      InetSocketAddress source, byte[] data, int offset, int length) {
    int partition = SlotDatagram.findPartition(data, offset, length);
    if (partition < 0) {
      return null;
    }
    refreshKeys();
    SlotDatagram datagram =
        SlotDatagram.decode(clusterId, link.getSiteId(), ciphers, data, offset, length);
    if (datagram == null) {
      fetchGeneration(partition, SlotDatagram.getKeyId(data, offset), source);
      return null;
    }
    int principal = datagram.principal();
    if (keys.isRevoked(principal, datagram.issue())) {
      sendDatagram(datagram.createAnswer(new Revoked()), source);
      return null;
    } else if (keys.isNode() && principal != Principals.NODES) {
      keys.recordClientKey(principal, datagram.generation(), datagram.issue());
    }
    if (datagram.message() instanceof KeyMessage message) {
      handleMessage(datagram, message, source);
    } else if (principal == Principals.NODES
        && datagram.generation() > keys.getTable().getActiveGeneration()) {
      offerTable(partition, /* nonce= */ 0, source);
    }
    return datagram;
  }

  /** Adopts the changes of the keyrings, and stores them. */
  public void refreshKeys() {
    if (keys.refreshKeys()) {
      changeListener.run();
      keys.getKeyrings().forEach(this::storeKeys);
    }
  }

  /** Returns whether a new key is requested, or not stored yet. */
  boolean isFetchingKey() {
    return handover != null || !worker.isIdle();
  }

  /** Returns whether a node has told this client that the key of {@code principal} is revoked. */
  public boolean isRevoked(int principal) {
    return revokedPrincipals.get(principal);
  }

  void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  SlotDatagram createDatagram(int partition, int principal, SlotMessage message) {
    int holder = principal;
    if (!keys.isNode()) {
      int first = keys.getFirstPrincipal();
      holder =
          Math.min(revokedPrincipals.nextClearBit(first), first + keys.getKeyrings().size() - 1);
    }
    return new SlotDatagram(
        partition, holder, keys.selectGeneration(holder), keys.selectIssue(holder), message);
  }

  byte @Nullable [] encodeDatagram(SlotDatagram datagram) {
    return datagram.encode(clusterId, link.getSiteId(), ciphers);
  }

  /** Exchanges tables with another node. */
  void offerTable(int partition, long nonce, InetSocketAddress target) {
    Offer offer = new Offer(nonce, keys.selectGeneration(Principals.NODES), keys.getTable(), false);
    sendMessage(partition, Principals.NODES, offer, target);
  }

  /** Reads the key files again, because no node answers. */
  void reloadKeys() {
    refreshKeys();
    if (getFirstKeyring().hasStore() && tryBeginFetch()) {
      worker.submitTask(this::synchronizeStores, _ -> refreshKeys());
    }
  }

  /** Fetches the generation with {@code keyId}, if that is newer than a key of this process. */
  void fetchGeneration(int partition, int keyId, InetSocketAddress source) {
    refreshKeys();
    if (!listKeyringsWithout(keyId).isEmpty() && tryBeginFetch()) {
      KeyHandover known = keyId == handoverKeyId ? handover : null;
      Key secret = Key.generate(environment.getRandom());
      // A file that cannot be written must not prevent the handover.
      worker.submitTask(this::synchronizeStores, _ -> refreshKeys());
      worker.submitTask(
          () -> known == null ? new KeyHandover(secret) : known,
          created -> requestKeys(created, partition, keyId, source));
    }
  }

  private void requestKeys(
      KeyHandover created, int partition, int keyId, InetSocketAddress source) {
    List<Keyring> keyrings = listKeyringsWithout(keyId);
    handover = keyrings.isEmpty() ? null : created;
    handoverKeyId = keyId;
    HandoverRequest request = new HandoverRequest(created.createRequest(keyId));
    for (Keyring keyring : keyrings) {
      KeyBundle own = keyring.getKeys();
      sendDatagram(
          new SlotDatagram(
              partition, own.principal(), own.getSendingGeneration(), own.issue(), request),
          source);
    }
  }

  private void handleMessage(SlotDatagram datagram, KeyMessage message, InetSocketAddress source) {
    // A client's datagrams all come from nodes.
    boolean isFromNode = !keys.isNode() || datagram.principal() == Principals.NODES;
    switch (message) {
      case Offer offer -> {
        if (isFromNode) {
          mergeTable(offer.table());
          fetchGeneration(datagram.partition(), offer.generation() & 0xff, source);
        }
        if (keys.isNode() && (isFromNode || Principals.isOperator(datagram.principal()))) {
          sendStatus(datagram, offer, source);
        }
      }
      case Status status -> {
        if (isFromNode) {
          mergeTable(status.table());
        }
      }
      case HandoverRequest request -> grantKey(datagram, request.request(), source);
      case HandoverGrant grant -> {
        if (isFromNode) {
          acceptGrant(datagram.principal(), grant.grant());
        }
      }
      case Revoked _ -> {
        if (!keys.isNode()) {
          revokedPrincipals.set(datagram.principal());
        }
      }
    }
  }

  private void mergeTable(KeyTable table) {
    if (keys.isNode()) {
      getFirstKeyring().mergeTable(table);
      refreshKeys();
    }
  }

  private void sendStatus(SlotDatagram request, Offer offer, InetSocketAddress source) {
    Keyring keyring = getFirstKeyring();
    KeyBundle own = keyring.getKeys();
    Key offered = own.keys().get(offer.generation());
    Peers peers = link.listPeers();
    long nowNs = environment.getClock().getMonotonicNs();
    Status status =
        new Status(
            offer.nonce(),
            own.getNewestGeneration(),
            offered == null ? 0 : offered.computeFingerprint(),
            keyring.isStored(),
            keyring.findOutdatedPrincipal(nowNs - OUTDATED_USE_NS),
            own.table(),
            offer.listsSupervisors() ? peers : peers.withoutSupervisors());
    sendDatagram(request.createAnswer(status), source);
    if (worker.isIdle()) {
      storeKeys(keyring);
    }
  }

  private void grantKey(
      SlotDatagram datagram, KeyHandover.Request request, InetSocketAddress source) {
    KeyBundle own = getFirstKeyring().getKeys();
    int principal = datagram.principal();
    if (keys.isNode()
        && KeyHandover.mayGrant(own, principal, datagram.issue(), request)
        && (principal != Principals.NODES || link.listPeers().hasHost(source.getAddress()))) {
      Key secret = Key.generate(environment.getRandom());
      worker.submitTask(
          () -> new KeyHandover(secret).createGrant(own, principal, datagram.issue(), request),
          grant -> sendDatagram(datagram.createAnswer(new HandoverGrant(grant)), source));
    }
  }

  private void acceptGrant(int principal, KeyHandover.Grant grant) {
    KeyHandover current = handover;
    Keyring keyring = keys.getKeyrings().get(principal - keys.getFirstPrincipal());
    if (current != null
        && current.isAnswer(grant)
        && !keyring.getKeys().keys().containsKey(grant.generation())) {
      worker.submitTask(
          () -> {
            current.acceptGrant(grant, keyring);
            return keyring;
          },
          _ -> {
            if (listKeyringsWithout(handoverKeyId).isEmpty()) {
              handover = null; // Its secret could unmask a recording.
            }
            refreshKeys();
          });
    }
  }

  /** Any datagram can name {@code keyId}, so a retired generation counts as present. */
  private List<Keyring> listKeyringsWithout(int keyId) {
    List<Keyring> keyrings = new ArrayList<>();
    for (Keyring keyring : keys.getKeyrings()) {
      KeyBundle own = keyring.getKeys();
      if (own.findGeneration(keyId) == KeyBundle.NO_GENERATION
          && (byte) (keyId - own.getSendingGeneration()) > 0
          && (keys.isNode() || !isRevoked(own.principal()))) {
        keyrings.add(keyring);
      }
    }
    return keyrings;
  }

  private void storeKeys(Keyring keyring) {
    if (!keyring.isStored()) {
      worker.submitTask(
          () -> {
            keyring.synchronizeStore();
            return keyring;
          },
          _ -> refreshKeys());
    }
  }

  private List<Keyring> synchronizeStores() throws IOException {
    for (Keyring keyring : keys.getKeyrings()) {
      keyring.synchronizeStore();
    }
    return keys.getKeyrings();
  }

  private boolean tryBeginFetch() {
    return worker.isIdle()
        && getFirstKeyring()
            .tryBeginFetch(environment.getClock().getMonotonicNs(), RETRY_INTERVAL_NS);
  }

  private Keyring getFirstKeyring() {
    return keys.getKeyrings().getFirst();
  }
}
