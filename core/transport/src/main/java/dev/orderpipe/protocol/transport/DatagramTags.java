package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.auth.Authenticator.TAG_BYTES;

import dev.orderpipe.io.Sha256;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.TagAlgorithm;
import org.jspecify.annotations.Nullable;

/** The tag behind a packet's messages, which covers all its other bytes. */
final class DatagramTags {

  /** Below this length, the calls into OpenSSL cost more than GMAC saves. */
  private static final int MIN_GMAC_BYTES = 1024;

  private final EnvelopeEncoder encoder = new EnvelopeEncoder();
  private final Authenticator hmac;

  /** Null for a client's key. */
  private final @Nullable DatagramGmac gmac;

  DatagramTags(Sha256 sha256, Key key, @Nullable DatagramGmac gmac) {
    this.gmac = gmac;
    hmac = new Authenticator(sha256, key, "datagram");
  }

  /** Writes the tag at {@code messagesEnd}, and returns the packet's length. */
  int sign(EnvelopeDecoder envelope, int messagesEnd) {
    DatagramGmac signer =
        messagesEnd >= MIN_GMAC_BYTES && gmac != null && gmac.canSign() ? gmac : null;
    encoder
        .wrap(envelope.buffer(), envelope.offset())
        .tagAlgorithm(signer == null ? TagAlgorithm.HMAC : TagAlgorithm.GMAC);
    byte[] data = envelope.buffer().byteArray();

    int signedLength = messagesEnd - envelope.offset();
    if (signer == null) {
      hmac.sign(data, envelope.offset(), signedLength);
    } else {
      signer.sign(envelope, signedLength);
    }
    return signedLength + TAG_BYTES;
  }

  boolean verify(EnvelopeDecoder envelope, int messagesEnd) {
    byte[] data = envelope.buffer().byteArray();

    int signedLength = messagesEnd - envelope.offset();
    return (gmac != null && envelope.tagAlgorithmRaw() == TagAlgorithm.GMAC.value())
        ? gmac.verify(envelope, signedLength)
        : hmac.verify(data, envelope.offset(), signedLength);
  }
}
