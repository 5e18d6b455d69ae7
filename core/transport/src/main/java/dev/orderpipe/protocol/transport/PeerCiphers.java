package dev.orderpipe.protocol.transport;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Gmac;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One {@link PacketCipher} per key, which all streams in both directions share. */
final class PeerCiphers {
  /** The cipher of a client, or of the range of {@code extraCount} further gateways. */
  private record Entry(
      int generation, int endpoint, int extraCount, int issue, PacketCipher cipher) {
    boolean matches(int otherGeneration, int otherEndpoint, int otherCount, int otherIssue) {
      return generation == otherGeneration
          && endpoint == otherEndpoint
          && extraCount == otherCount
          && issue == otherIssue;
    }
  }

  /** Peers use at most two generations for longer than a round trip. */
  private static final int CACHED_GENERATION_COUNT = 2;

  private final @Nullable Gmac nativeGmac;
  private final Identity identity;
  private final PeerKeys keys;
  private final Primitives primitives;

  /** By {@link #getIndex}. */
  private final @Nullable Entry[] entries;

  /** The latest derived entry, which no authentic packet may have used. */
  private @Nullable Entry candidate;

  /** By principal: the parts of the ranges' keys in {@code shareGeneration}. */
  private final Map<Integer, Key> shares = new HashMap<>();

  private int shareGeneration;

  PeerCiphers(Environment environment, Primitives primitives, Identity identity) {
    nativeGmac = identity.isNode() ? environment.createNativeGmac() : null;
    this.primitives = primitives;
    this.identity = identity;
    keys = identity.keys();
    int keyCount = identity.isNode() ? Principals.CLIENT_COUNT + 1 : keys.getKeyrings().size();
    entries = new Entry[2 * CACHED_GENERATION_COUNT * keyCount];
  }

  /**
   * Decrypts a packet that {@link Identity#checkEnvelope} accepted in place, and authenticates it.
   */
  @Nullable Rejection openPacket(EnvelopeDecoder envelope, int messagesEnd) {
    int generation = keys.findGeneration(envelope.keyId());
    if (generation == KeyBundle.NO_GENERATION) {
      return Rejection.UNKNOWN_KEY;
    }
    int endpoint = identity.isNode() ? envelope.source() : envelope.destination();
    Entry entry =
        findEntry(generation, endpoint, envelope.extraGatewayCount(), envelope.keyIssue());
    if (entry == null || !entry.cipher.openPacket(envelope, messagesEnd)) {
      return Rejection.AUTHENTICATION_FAILURE;
    }
    storeEntry(entry);
    return null;
  }

  /**
   * Names the key in the envelope, and seals the packet. Both directions between a node and a
   * client use the client's key.
   */
  int sealPacket(EnvelopeEncoder encoder, EnvelopeDecoder envelope, int messagesEnd) {
    Entry entry =
        getEntry(
            identity.isNode() ? envelope.destination() : identity.endpoint(),
            envelope.extraGatewayCount());
    encoder.keyId((short) (entry.generation & 0xff)).keyIssue((short) entry.issue);
    return entry.cipher.sealPacket(envelope, messagesEnd);
  }

  /** Derives the key for the packets to a client in advance. */
  void prepareCipher(int endpoint) {
    getEntry(endpoint, 0);
  }

  private Entry getEntry(int endpoint, int extraCount) {
    int principal = toPrincipal(endpoint);
    int issue = extraCount == 0 ? keys.selectIssue(principal) : 0;
    Entry entry =
        requireNonNull(findEntry(keys.selectGeneration(principal), endpoint, extraCount, issue));
    storeEntry(entry);
    return entry;
  }

  private @Nullable Entry findEntry(int generation, int peer, int extraCount, int issue) {
    int endpoint = Endpoints.isClient(peer) ? peer : 0;
    Entry entry = entries[getIndex(generation, endpoint, extraCount)];
    if (entry != null && entry.matches(generation, endpoint, extraCount, issue)) {
      return entry;
    }
    if (candidate == null || !candidate.matches(generation, endpoint, extraCount, issue)) {
      int principal = toPrincipal(endpoint);
      Key key =
          extraCount == 0
              ? keys.findKey(principal, generation, issue)
              : findRangeKey(generation, principal, extraCount);
      if (key == null || (extraCount > 0 && issue != 0)) {
        return null;
      }
      DatagramGmac gmac =
          principal == Principals.NODES ? new DatagramGmac(nativeGmac, primitives, key) : null;
      candidate =
          new Entry(
              generation, endpoint, extraCount, issue, new PacketCipher(primitives, key, gmac));
    }
    return candidate;
  }

  /** A range has only first issues, because one envelope could not name others. */
  private @Nullable Key findRangeKey(int generation, int firstPrincipal, int extraCount) {
    if (generation != shareGeneration) {
      shareGeneration = generation;
      shares.clear();
    }
    List<Key> rangeShares = new ArrayList<>();
    for (int principal = firstPrincipal; principal <= firstPrincipal + extraCount; principal++) {
      Key share = shares.get(principal);
      if (share == null) {
        Key key = keys.findKey(principal, generation, /* issue= */ 0);
        if (key == null) {
          return null;
        }
        share = key.deriveKey("range share");
        shares.put(principal, share);
      }
      rangeShares.add(share);
    }
    return Key.combine(rangeShares);
  }

  private void storeEntry(Entry entry) {
    entries[getIndex(entry.generation, entry.endpoint, entry.extraCount)] = entry;
  }

  private int getIndex(int generation, int endpoint, int extraCount) {
    int keyIndex = toPrincipal(endpoint) - keys.getFirstPrincipal();
    return (2 * keyIndex + Integer.signum(extraCount)) * CACHED_GENERATION_COUNT
        + generation % CACHED_GENERATION_COUNT;
  }

  private static int toPrincipal(int endpoint) {
    return Endpoints.isClient(endpoint) ? Endpoints.toPrincipal(endpoint) : Principals.NODES;
  }
}
