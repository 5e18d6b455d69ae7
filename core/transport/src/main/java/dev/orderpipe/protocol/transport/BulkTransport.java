package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Request-response exchanges between nodes, encrypted with the node key. Thread-safe. A response is
 * bound to its request and responder. A request is served at most once.
 *
 * <p>After the envelope, a request has the responder's challenge and the time. A response has that
 * challenge and the body, or only another challenge if the request must be repeated with it.
 */
public final class BulkTransport {
  private static final int ENVELOPE_BYTES = EnvelopeEncoder.BLOCK_LENGTH;
  private static final int REQUEST_HEADER_BYTES = 2 * Long.BYTES;

  /** The challenge can change again between the first two attempts. */
  private static final int MAX_ATTEMPTS = 3;

  private static final String REQUEST_PURPOSE = "bulk request";

  /** The largest request or response. */
  public static final int MAX_MESSAGE_BYTES =
      Network.MAX_BULK_MESSAGE_BYTES
          - ENVELOPE_BYTES
          - REQUEST_HEADER_BYTES
          - BulkCompression.TRAILER_BYTES
          - SivCipher.TAG_BYTES;

  /** One per concurrent call. */
  private final Deque<Primitives> idlePrimitives = new ConcurrentLinkedDeque<>();

  private final Environment environment;
  private final AtomicLong counter = new AtomicLong();
  private final BulkCompression compression = new BulkCompression();
  private final Map<Byte, Network.BulkHandler> clientServices = new ConcurrentHashMap<>();
  private final AtomicLongArray challengesByNode = new AtomicLongArray(NodeId.COUNT);
  private final BulkReplayFilter replayFilter;
  private final Clock clock;
  private final Network network;
  private final Metrics metrics;
  private final InetSocketAddress localAddress;
  private final Identity identity;
  private final NodeDirectory directory;

  BulkTransport(
      Environment environment,
      InetSocketAddress localAddress,
      Identity identity,
      NodeDirectory directory) {
    replayFilter = new BulkReplayFilter(identity.bootId(), environment.getClock());
    this.environment = environment;
    clock = environment.getClock();
    network = environment.getNetwork();
    metrics = environment.getMetrics();
    this.localAddress = localAddress;
    this.identity = identity;
    this.directory = directory;
  }

  /** Serves authentic requests on the TCP port that equals the node's UDP port. */
  public Closeable listen(Network.BulkHandler handler) throws IOException {
    // The log compresses well, whereas the files of the stages are hashes or packed already.
    boolean compresses =
        identity.settings().compressesBursts()
            && NodeId.ALL.get(identity.endpoint()).role() == Role.SEQUENCER;
    return network.listen(
        localAddress,
        (request, response) -> {
          Network.BulkHandler service = request.length == 0 ? null : clientServices.get(request[0]);
          if (service != null) {
            service.handle(request, response);
          } else {
            serveNodeRequest(request, response, handler, compresses);
          }
        });
  }

  private void serveNodeRequest(
      byte[] request, BulkMessage response, Network.BulkHandler handler, boolean compresses)
      throws IOException {
    BulkMessage body = new BulkMessage();
    body.append(request);
    openMessage(body, REQUEST_PURPOSE);
    long challenge = takeLong(body);
    takeLong(body); // The time only makes the tag unique.
    long tag = new Buffer(request).getLong(request.length - Long.BYTES);
    beginMessage(response, readEnvelope(request).source());
    switch (replayFilter.admitRequest(challenge, tag)) {
      case ADMITTED -> {
        appendLong(response, challenge);
        int bodyOffset = response.getLength();
        handler.handle(body.toByteArray(), response);
        compression.encodeBody(response, bodyOffset, compresses);
      }
      case OUTDATED_CHALLENGE -> {
        appendLong(response, replayFilter.getChallenge());
        response.markLastOfConnection(); // The request may be an old replay.
      }
      case REPLAY -> throw countRejection(Rejection.REPLAY);
    }
    sealMessage(response, getResponsePurpose(request), readEnvelope(request).keyId());
  }

  /** Blocks until the response or a timeout, so only {@code Worker} jobs call it. */
  public void exchange(NodeId target, byte[] body, BulkMessage response) throws IOException {
    long challenge = challengesByNode.get(target.index());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      byte[] request = createRequest(target, challenge, body);
      network.exchange(directory.getAddress(target), request, response);
      openMessage(response, getResponsePurpose(request));
      long responseChallenge = takeLong(response);
      if (responseChallenge == challenge) {
        compression.decodeBody(response);
        return;
      }
      challenge = responseChallenge;
      challengesByNode.set(target.index(), challenge);
    }
    throw new IOException(target + " changed its challenge in " + MAX_ATTEMPTS + " attempts");
  }

  private byte[] createRequest(NodeId target, long challenge, byte[] body) throws IOException {
    BulkMessage request = new BulkMessage();
    beginMessage(request, Endpoints.ofNode(target));
    appendLong(request, challenge);
    appendLong(request, clock.getEpochMicros()); // A memory snapshot reverts the counter.
    request.append(body);
    sealMessage(request, REQUEST_PURPOSE, getKeys().getSendingGeneration());
    return request.toByteArray();
  }

  /** Returns the response in a new array. */
  public byte[] exchange(NodeId target, byte[] body) throws IOException {
    BulkMessage response = new BulkMessage();
    exchange(target, body, response);
    return response.toByteArray();
  }

  /** Passes the requests that start with {@code format} to a handler that authenticates them. */
  public void addClientService(byte format, Network.BulkHandler handler) {
    clientServices.put(format, handler);
  }

  private void beginMessage(BulkMessage message, int destination) {
    int offset = message.claim(ENVELOPE_BYTES);
    identity.writeEnvelope(
        new EnvelopeEncoder().wrap(new Buffer(message.getArray()), offset),
        destination,
        counter.incrementAndGet());
  }

  private void sealMessage(BulkMessage message, String purpose, int keyId) throws IOException {
    Key key = getKey(keyId);
    int signedLength = message.claim(SivCipher.TAG_BYTES);
    new EnvelopeEncoder().wrap(new Buffer(message.getArray()), 0).keyId((short) (keyId & 0xff));
    Primitives primitives = takePrimitives();
    new SivCipher(primitives, key, purpose)
        .sealMessage(message.getArray(), 0, ENVELOPE_BYTES, signedLength);
    idlePrimitives.push(primitives);
  }

  private void openMessage(BulkMessage message, String purpose) throws IOException {
    int signedLength = message.getLength() - SivCipher.TAG_BYTES;
    Rejection rejection =
        identity.checkEnvelope(readEnvelope(message.getArray()), message.getLength());
    if (rejection == null) {
      Key key = getKey(readEnvelope(message.getArray()).keyId());
      Primitives primitives = takePrimitives();
      SivCipher cipher = new SivCipher(primitives, key, purpose);
      boolean isAuthentic = cipher.openMessage(message.getArray(), 0, ENVELOPE_BYTES, signedLength);
      idlePrimitives.push(primitives);
      rejection = isAuthentic ? null : Rejection.AUTHENTICATION_FAILURE;
    }
    if (rejection != null) {
      throw countRejection(rejection);
    }
    message.trim(ENVELOPE_BYTES, SivCipher.TAG_BYTES);
  }

  private KeyBundle getKeys() {
    return identity.keys().getKeyrings().getFirst().getKeys();
  }

  private Key getKey(int keyId) throws IOException {
    KeyBundle keys = getKeys();
    Key key = keys.keys().get(keys.findGeneration(keyId));
    if (key == null) {
      throw countRejection(Rejection.UNKNOWN_KEY);
    }
    return key;
  }

  private Primitives takePrimitives() {
    return Objects.requireNonNullElseGet(
        idlePrimitives.poll(), () -> Primitives.create(environment));
  }

  private IOException countRejection(Rejection rejection) {
    metrics.register(rejection.getMetricName()).incrementAndGet();
    return new IOException("rejected a bulk message: " + rejection.getCause());
  }

  private long takeLong(BulkMessage message) throws IOException {
    if (message.getLength() < Long.BYTES) {
      throw countRejection(Rejection.MALFORMED);
    }
    long value = new Buffer(message.getArray()).getLong(message.getOffset());
    message.trim(Long.BYTES, 0);
    return value;
  }

  private static void appendLong(BulkMessage message, long value) {
    int offset = message.claim(Long.BYTES);
    new Buffer(message.getArray()).putLong(offset, value);
  }

  private static String getResponsePurpose(byte[] request) {
    return "bulk response "
        + HexFormat.of().formatHex(request, request.length - SivCipher.TAG_BYTES, request.length);
  }

  private static EnvelopeDecoder readEnvelope(byte[] message) {
    return new EnvelopeDecoder()
        .wrap(new Buffer(message), 0, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
  }
}
