package dev.orderpipe.feed.exchange;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;

/**
 * Encrypts the feed's messages in one direction. A message is {@link #FORMAT}, a nonce, the body
 * and a tag. The nonces of the answers count up from that of their request. {@link TicketTable}
 * rejects a replayed request. Not thread-safe.
 */
public final class FeedEnvelope {
  /** Differs from the first byte of every exchange between nodes. */
  public static final byte FORMAT = 'F';

  private static final int BODY_OFFSET = 1 + Long.BYTES;

  private final Buffer buffer = new Buffer(0);
  private final SivCipher cipher;
  private final String direction;

  private FeedEnvelope(
      Environment environment, Key feedKey, TransportSettings settings, String direction) {
    this.direction = direction;
    cipher =
        new SivCipher(
            Primitives.create(environment),
            feedKey,
            "client " + direction + " " + settings.clusterId() + " " + settings.partition());
  }

  public static FeedEnvelope forRequests(
      Environment environment, Key feedKey, TransportSettings settings) {
    return new FeedEnvelope(environment, feedKey, settings, "request");
  }

  public static FeedEnvelope forResponses(
      Environment environment, Key feedKey, TransportSettings settings) {
    return new FeedEnvelope(environment, feedKey, settings, "response");
  }

  /** Replaces the content of {@code message} by what precedes the body. */
  public void beginMessage(BulkMessage message, long nonce) {
    message.clear();
    message.claim(BODY_OFFSET);
    buffer.wrap(message.getArray());
    buffer.putByte(0, FORMAT);
    buffer.putLong(1, nonce);
  }

  public void signMessage(BulkMessage message) {
    int signedLength = message.claim(SivCipher.TAG_BYTES);
    cipher.sealMessage(message.getArray(), 0, 1, signedLength);
  }

  /** Reduces {@code message} to its body, and returns its nonce. */
  public long openMessage(BulkMessage message) throws IOException {
    int signedLength = message.getLength() - SivCipher.TAG_BYTES;
    if (signedLength < BODY_OFFSET || !cipher.openMessage(message.getArray(), 0, 1, signedLength)) {
      throw new IOException("the " + direction + " has a wrong key, cluster ID or partition");
    }
    message.trim(BODY_OFFSET, SivCipher.TAG_BYTES);
    buffer.wrap(message.getArray());
    return buffer.getLong(1);
  }
}
