package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Request-response exchanges between nodes, authenticated with the node key. Thread-safe. A
 * response is bound to its request and responder. A request can be replayed, so handlers only read.
 */
public final class BulkTransport {
  private static final int BODY_OFFSET = EnvelopeEncoder.BLOCK_LENGTH;
  private static final String REQUEST_PURPOSE = "bulk request";

  /** The largest request or response. */
  public static final int MAX_MESSAGE_BYTES =
      Network.MAX_BULK_MESSAGE_BYTES
          - BODY_OFFSET
          - BulkCompression.TRAILER_BYTES
          - Authenticator.TAG_BYTES;

  private final AtomicLong counter = new AtomicLong();
  private final BulkCompression compression = new BulkCompression();
  private final Map<Byte, Network.BulkHandler> clientServices = new ConcurrentHashMap<>();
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
            return;
          }
          BulkMessage body = new BulkMessage();
          body.append(request);
          openMessage(body, REQUEST_PURPOSE);
          beginMessage(response, readEnvelope(request).source());
          handler.handle(body.toByteArray(), response);
          compression.encodeBody(response, BODY_OFFSET, compresses);
          sealMessage(response, getResponsePurpose(request));
        });
  }

  /** Blocks until the response or a timeout, so only {@code Worker} jobs call it. */
  public void exchange(NodeId target, byte[] body, BulkMessage response) throws IOException {
    BulkMessage request = new BulkMessage();
    beginMessage(request, Endpoints.ofNode(target));
    request.append(body);
    sealMessage(request, REQUEST_PURPOSE);
    network.exchange(directory.getAddress(target), request.toByteArray(), response);
    openMessage(response, getResponsePurpose(request.getArray()));
    compression.decodeBody(response);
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
    int offset = message.claim(BODY_OFFSET);
    identity.writeEnvelope(
        new EnvelopeEncoder().wrap(new Buffer(message.getArray()), offset),
        destination,
        counter.incrementAndGet());
  }

  private void sealMessage(BulkMessage message, String purpose) {
    int signedLength = message.claim(Authenticator.TAG_BYTES);
    new Authenticator(identity.key(), purpose).sign(message.getArray(), 0, signedLength);
  }

  private void openMessage(BulkMessage message, String purpose) throws IOException {
    int signedLength = message.getLength() - Authenticator.TAG_BYTES;
    Rejection rejection =
        identity.checkEnvelope(readEnvelope(message.getArray()), message.getLength());
    if (rejection == null
        && !new Authenticator(identity.key(), purpose)
            .verify(message.getArray(), 0, signedLength)) {
      rejection = Rejection.AUTHENTICATION_FAILURE;
    }
    if (rejection != null) {
      metrics.register(rejection.getMetricName()).incrementAndGet();
      throw new IOException("rejected a bulk message: " + rejection.getCause());
    }
    message.trim(BODY_OFFSET, Authenticator.TAG_BYTES);
  }

  private static String getResponsePurpose(byte[] request) {
    return "bulk response " + HexFormat.of().formatHex(request, 0, BODY_OFFSET);
  }

  private static EnvelopeDecoder readEnvelope(byte[] message) {
    return new EnvelopeDecoder()
        .wrap(new Buffer(message), 0, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
  }
}
