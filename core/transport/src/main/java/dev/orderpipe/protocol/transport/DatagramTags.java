package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.auth.Authenticator.TAG_BYTES;

import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.TagAlgorithm;
import org.jspecify.annotations.Nullable;

/**
 * The tags behind a datagram's messages. The last covers all bytes. A datagram that starts with
 * skippable messages also has a partial tag, which covers all but those.
 */
final class DatagramTags {
  private static final int ENVELOPE_BYTES = EnvelopeDecoder.BLOCK_LENGTH;

  /** Below this length, the calls into OpenSSL cost more than GMAC saves. */
  private static final int MIN_GMAC_BYTES = 1024;

  private final EnvelopeEncoder encoder = new EnvelopeEncoder();
  private final Authenticator full;
  private final Authenticator partial;

  /** Null for a client's key. */
  private final @Nullable DatagramGmac gmac;

  DatagramTags(Key key, @Nullable DatagramGmac gmac) {
    this.gmac = gmac;
    full = new Authenticator(key, "datagram");
    partial = new Authenticator(key, "partial datagram");
  }

  static int getLength(int skippableLength) {
    return skippableLength == 0 ? TAG_BYTES : 2 * TAG_BYTES;
  }

  /** Writes the tags at {@code messagesEnd}, and returns the datagram's length. */
  int sign(EnvelopeDecoder envelope, int messagesEnd) {
    DatagramGmac signer =
        messagesEnd >= MIN_GMAC_BYTES && gmac != null && gmac.canSign() ? gmac : null;
    encoder
        .wrap(envelope.buffer(), envelope.offset())
        .tagAlgorithm(signer == null ? TagAlgorithm.HMAC : TagAlgorithm.GMAC);
    byte[] data = envelope.buffer().byteArray();
    if (envelope.skippableLength() != 0) {
      int start = envelope.limit() + envelope.skippableLength();
      partial.sign(data, envelope.offset(), ENVELOPE_BYTES, start, messagesEnd - start);
    }
    int signedLength = getSignedLength(envelope, messagesEnd);
    if (signer == null) {
      full.sign(data, envelope.offset(), signedLength);
    } else {
      signer.sign(envelope, signedLength);
    }
    return signedLength + TAG_BYTES;
  }

  /**
   * Authenticates the envelope and the messages from {@code start}, which is the end of either the
   * envelope or the skippable messages.
   */
  boolean verify(EnvelopeDecoder envelope, int start, int messagesEnd) {
    byte[] data = envelope.buffer().byteArray();
    if (start != envelope.limit()) {
      return partial.verify(data, envelope.offset(), ENVELOPE_BYTES, start, messagesEnd - start);
    }
    int signedLength = getSignedLength(envelope, messagesEnd);
    return (gmac != null && envelope.tagAlgorithmRaw() == TagAlgorithm.GMAC.value())
        ? gmac.verify(envelope, signedLength)
        : full.verify(data, envelope.offset(), signedLength);
  }

  private static int getSignedLength(EnvelopeDecoder envelope, int messagesEnd) {
    return messagesEnd + getLength(envelope.skippableLength()) - TAG_BYTES - envelope.offset();
  }
}
