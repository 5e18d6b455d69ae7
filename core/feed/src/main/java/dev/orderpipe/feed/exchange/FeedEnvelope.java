package dev.orderpipe.feed.exchange;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyHandover;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the feed's messages at one end of a connection. A message is {@link #FORMAT} and the
 * name of the client's key, and then encrypted: a nonce, its kind, the key ID of the sender's
 * generation, and the body. The nonces of the answers count up from that of their request. {@link
 * TicketTable} rejects a replayed request. Not thread-safe.
 */
public final class FeedEnvelope {
  /** Differs from the first byte of every exchange between nodes. */
  public static final byte FORMAT = 'F';

  private static final int PRINCIPAL_OFFSET = 1;
  private static final int KEY_ID_OFFSET = PRINCIPAL_OFFSET + Short.BYTES;
  private static final int ISSUE_OFFSET = KEY_ID_OFFSET + 1;
  private static final int NONCE_OFFSET = ISSUE_OFFSET + 1;
  private static final int KIND_OFFSET = NONCE_OFFSET + Long.BYTES;
  private static final int SENDER_KEY_ID_OFFSET = KIND_OFFSET + 1;
  private static final int BODY_OFFSET = SENDER_KEY_ID_OFFSET + 1;

  // The kinds of messages.
  private static final byte DATA = 0;
  private static final byte HANDOVER = 1;
  private static final byte REVOKED = 2;

  private record Ciphers(
      int principal, int generation, int issue, SivCipher requests, SivCipher responses) {}

  private final Buffer buffer = new Buffer(0);
  private final Environment environment;
  private final Primitives primitives;
  private final Keyring keyring;
  private final TransportSettings settings;
  private final boolean isServer;

  /** Those of the current exchange. */
  private @Nullable Ciphers ciphers;

  // Of the last opened message.
  private byte kind;
  private byte senderKeyId;

  private FeedEnvelope(
      Environment environment, Keyring keyring, TransportSettings settings, boolean isServer) {
    this.environment = environment;
    this.keyring = keyring;
    this.settings = settings;
    this.isServer = isServer;
    primitives = Primitives.create(environment);
    senderKeyId = (byte) keyring.getKeys().getNewestGeneration();
  }

  public static FeedEnvelope forClient(
      Environment environment, Keyring keyring, TransportSettings settings) {
    return new FeedEnvelope(environment, keyring, settings, /* isServer= */ false);
  }

  /** Answers each request under that request's key, which it derives from {@code nodeKeys}. */
  public static FeedEnvelope forServer(
      Environment environment, Keyring nodeKeys, TransportSettings settings) {
    return new FeedEnvelope(environment, nodeKeys, settings, /* isServer= */ true);
  }

  /** Returns the holder of the current exchange's key; see {@link Principals}. */
  public int getPrincipal() {
    return getCiphers().principal;
  }

  /** Replaces the content of {@code message} by what precedes the body. */
  public void beginMessage(BulkMessage message, long nonce) {
    KeyBundle keys = keyring.getKeys();
    if (!isServer) {
      selectCiphers(keys, keys.principal(), keys.getSendingGeneration(), keys.issue());
    }
    Ciphers current = getCiphers();
    message.clear();
    message.claim(BODY_OFFSET);
    buffer.wrap(message.getArray());
    buffer.putByte(0, FORMAT);
    buffer.putShort(PRINCIPAL_OFFSET, (short) current.principal);
    buffer.putByte(KEY_ID_OFFSET, (byte) current.generation);
    buffer.putByte(ISSUE_OFFSET, (byte) current.issue);
    buffer.putLong(NONCE_OFFSET, nonce);
    buffer.putByte(KIND_OFFSET, DATA);
    buffer.putByte(SENDER_KEY_ID_OFFSET, (byte) keys.getSendingGeneration());
  }

  /**
   * Encrypts the message. A server drops the body if the client's key is revoked. It knows of a
   * revocation before it has any later decision, so no answer reaches beyond that.
   */
  public void signMessage(BulkMessage message) {
    Ciphers current = getCiphers();
    if (isServer && !isUnrevoked(current)) {
      message.trim(0, message.getLength() - BODY_OFFSET);
      message.getArray()[KIND_OFFSET] = REVOKED;
      message.markLastOfConnection();
    }
    int length = message.claim(SivCipher.TAG_BYTES);
    (isServer ? current.responses : current.requests)
        .sealMessage(message.getArray(), 0, NONCE_OFFSET, length);
  }

  /**
   * Reduces {@code message} to its body, and returns its nonce.
   *
   * @throws KeyRevokedException at a client, if the message says so
   */
  public long openMessage(BulkMessage message) throws IOException {
    int length = message.getLength() - SivCipher.TAG_BYTES;
    buffer.wrap(message.getArray());
    if (length < BODY_OFFSET
        || (isServer && !selectRequestCiphers())
        || !(isServer ? getCiphers().requests : getCiphers().responses)
            .openMessage(message.getArray(), 0, NONCE_OFFSET, length)) {
      throw new IOException(
          "the %s has a wrong key, cluster ID or partition"
              .formatted(isServer ? "request" : "response"));
    }
    message.trim(BODY_OFFSET, SivCipher.TAG_BYTES);
    kind = buffer.getByte(KIND_OFFSET);
    senderKeyId = buffer.getByte(SENDER_KEY_ID_OFFSET);
    if (!isServer && kind == REVOKED) {
      throw new KeyRevokedException(getPrincipal());
    }
    return buffer.getLong(NONCE_OFFSET);
  }

  /**
   * At a server, answers the opened request if its key is revoked or it asks for a new key. Returns
   * false for any other request.
   */
  public boolean answerKeyRequest(BulkMessage body, long nonce, BulkMessage response)
      throws IOException {
    Ciphers current = getCiphers();
    KeyBundle keys = keyring.getKeys();
    boolean isValid = isUnrevoked(current);
    if (isValid
        && current.principal != Principals.NODES
        && current.generation < keys.getSendingGeneration()) {
      keyring.recordOutdatedUse(current.principal, environment.getClock().getMonotonicNs());
    }
    if (isValid && kind != HANDOVER) {
      return false;
    }
    beginMessage(response, nonce);
    if (isValid) {
      KeyHandover.Request request =
          KeyHandover.Request.readFrom(wrapBody(body, KeyHandover.Request.BYTES));
      // A node's key is handed over only by datagram, and only to a known address.
      if (current.principal == Principals.NODES
          || !KeyHandover.mayGrant(keys, current.principal, current.issue, request)) {
        throw new IOException("this sequencer does not hand over key ID " + request.keyId());
      }
      ByteBuffer grant = ByteBuffer.allocate(KeyHandover.Grant.BYTES);
      createHandover().createGrant(keys, current.principal, current.issue, request).writeTo(grant);
      response.append(grant.array());
    }
    signMessage(response);
    response.markLastOfConnection(); // The request may be a replay.
    return true;
  }

  /** At a client, fetches and stores the successor of its key if the last answer has named one. */
  void followRotation(InetSocketAddress sequencer) throws IOException {
    if (!lacksSenderGeneration()) {
      return;
    }
    KeyHandover handover = createHandover();
    ByteBuffer request = ByteBuffer.allocate(KeyHandover.Request.BYTES);
    handover.createRequest(senderKeyId).writeTo(request);
    BulkMessage message = new BulkMessage();
    beginMessage(message, environment.getRandom().nextLong());
    message.getArray()[KIND_OFFSET] = HANDOVER;
    message.append(request.array());
    signMessage(message);
    senderKeyId = (byte) getCiphers().generation; // A failure waits for the next answer.
    environment.getNetwork().exchange(sequencer, message.toByteArray(), message);
    openMessage(message);
    KeyHandover.Grant grant =
        KeyHandover.Grant.readFrom(wrapBody(message, KeyHandover.Grant.BYTES));
    if (!handover.isAnswer(grant)) {
      throw new IOException("the handover answers another request");
    }
    handover.acceptGrant(grant, keyring);
    keyring.synchronizeStore();
  }

  private boolean lacksSenderGeneration() {
    KeyBundle keys = keyring.getKeys();
    return keys.principal() != Principals.NODES
        && (byte) (senderKeyId - keys.getNewestGeneration()) > 0;
  }

  private boolean isUnrevoked(Ciphers used) {
    return !keyring.getKeys().table().isRevoked(used.principal, used.issue);
  }

  private boolean selectRequestCiphers() {
    KeyBundle keys = keyring.getKeys();
    return selectCiphers(
        keys,
        buffer.getShort(PRINCIPAL_OFFSET),
        keys.findGeneration(buffer.getByte(KEY_ID_OFFSET)),
        Byte.toUnsignedInt(buffer.getByte(ISSUE_OFFSET)));
  }

  /** Returns false unless {@code keys} has that key. Deriving the ciphers is slow. */
  private boolean selectCiphers(KeyBundle keys, int principal, int generation, int issue) {
    if (ciphers == null
        || ciphers.principal != principal
        || ciphers.generation != generation
        || ciphers.issue != issue) {
      Key key = keys.findKey(principal, generation, issue);
      if (key == null) {
        return false;
      }
      String scope = " " + settings.clusterId() + " " + settings.partition();
      ciphers =
          new Ciphers(
              principal,
              generation,
              issue,
              new SivCipher(primitives, key, "client request" + scope),
              new SivCipher(primitives, key, "client response" + scope));
    }
    return true;
  }

  private Ciphers getCiphers() {
    return requireNonNull(ciphers, "no exchange has begun");
  }

  private KeyHandover createHandover() throws IOException {
    return new KeyHandover(Key.generate(environment.getRandom()));
  }

  private static ByteBuffer wrapBody(BulkMessage body, int expectedLength) throws IOException {
    if (body.getLength() < expectedLength) {
      throw new IOException(
          "a handover needs " + expectedLength + " bytes, but has " + body.getLength());
    }
    return ByteBuffer.wrap(body.getArray(), body.getOffset(), body.getLength());
  }
}
