package dev.orderpipe.feed.exchange;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.Key;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/**
 * Authenticated request-response exchanges between a client and a node's TCP port. A message is the
 * service's format byte, a nonce, the body and a tag. The response repeats the request's nonce. A
 * request can be replayed, so handlers only read. Thread-safe.
 *
 * @param format differs from the first byte of every exchange between nodes
 */
public record ClientExchange(byte format, Key key, long clusterId, int partition) {
  private static final int BODY_OFFSET = 1 + Long.BYTES;

  public static ClientExchange forFeed(Key feedKey, long clusterId, int partition) {
    return new ClientExchange((byte) 'F', feedKey, clusterId, partition);
  }

  /** Replaces the content of {@code response} by the body of the node's answer. Blocking. */
  public void exchange(
      Environment environment,
      InetSocketAddress target,
      byte[] body,
      BulkMessage response,
      int timeoutMs)
      throws IOException {
    long nonce = environment.getRandom().nextLong();
    BulkMessage request = new BulkMessage();
    beginMessage(request, nonce);
    request.append(body);
    signMessage(request, "request");
    environment.getNetwork().exchange(target, request.toByteArray(), response, timeoutMs);
    if (openMessage(response, "response") != nonce) {
      throw new IOException("the response of " + target + " answers another request");
    }
  }

  /** Returns a handler that passes the bodies of authentic requests to {@code bodyHandler}. */
  public Network.BulkHandler createHandler(Network.BulkHandler bodyHandler) {
    return (bytes, response) -> {
      BulkMessage request = new BulkMessage();
      request.append(bytes);
      beginMessage(response, openMessage(request, "request"));
      bodyHandler.handle(request.toByteArray(), response);
      signMessage(response, "response");
    };
  }

  private void beginMessage(BulkMessage message, long nonce) {
    message.append(ByteBuffer.allocate(BODY_OFFSET).put(format).putLong(nonce).array());
  }

  private void signMessage(BulkMessage message, String direction) {
    int signedLength = message.claim(Authenticator.TAG_BYTES);
    createAuthenticator(direction).sign(message.getArray(), 0, signedLength);
  }

  /** Reduces {@code message} to its body, and returns its nonce. */
  private long openMessage(BulkMessage message, String direction) throws IOException {
    int signedLength = message.getLength() - Authenticator.TAG_BYTES;
    if (signedLength < BODY_OFFSET
        || !createAuthenticator(direction).verify(message.getArray(), 0, signedLength)) {
      throw new IOException("the " + direction + " has a wrong key, cluster ID or partition");
    }
    message.trim(BODY_OFFSET, Authenticator.TAG_BYTES);
    return ByteBuffer.wrap(message.getArray()).getLong(1);
  }

  private Authenticator createAuthenticator(String direction) {
    return new Authenticator(key, "client " + direction + " " + clusterId + " " + partition);
  }
}
