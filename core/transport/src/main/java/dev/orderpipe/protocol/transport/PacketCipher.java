package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.auth.SivCipher.TAG_BYTES;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.TagAlgorithm;
import org.jspecify.annotations.Nullable;

/** Encrypts the messages of a packet, and authenticates them and the envelope with one tag. */
final class PacketCipher {
  private static final int ENVELOPE_BYTES = EnvelopeEncoder.BLOCK_LENGTH;

  /** Below this length, the calls into OpenSSL cost more than GMAC saves. */
  private static final int MIN_GMAC_BYTES = 1024;

  private final EnvelopeEncoder encoder = new EnvelopeEncoder();
  private final SivCipher cipher;

  /** Null for a client's key. */
  private final @Nullable DatagramGmac gmac;

  PacketCipher(Primitives primitives, Key key, @Nullable DatagramGmac gmac) {
    this.gmac = gmac;
    cipher = new SivCipher(primitives, key, "datagram");
  }

  /** Writes the tag at {@code messagesEnd}, encrypts in place, and returns the packet's length. */
  int sealPacket(EnvelopeDecoder envelope, int messagesEnd) {
    DatagramGmac signer =
        messagesEnd >= MIN_GMAC_BYTES && gmac != null && gmac.canSign() ? gmac : null;
    encoder
        .wrap(envelope.buffer(), envelope.offset())
        .tagAlgorithm(signer == null ? TagAlgorithm.HMAC : TagAlgorithm.GMAC);
    byte[] data = envelope.buffer().byteArray();
    int length = messagesEnd - envelope.offset();
    if (signer == null) {
      cipher.sealMessage(data, envelope.offset(), ENVELOPE_BYTES, length);
    } else {
      signer.sign(envelope, length);
      cipher.applyKeystream(data, envelope.offset(), ENVELOPE_BYTES, length);
    }
    return length + TAG_BYTES;
  }

  /** Decrypts in place, and returns whether the packet is authentic. */
  boolean openPacket(EnvelopeDecoder envelope, int messagesEnd) {
    byte[] data = envelope.buffer().byteArray();
    int length = messagesEnd - envelope.offset();
    if (gmac == null || envelope.tagAlgorithmRaw() != TagAlgorithm.GMAC.value()) {
      return cipher.openMessage(data, envelope.offset(), ENVELOPE_BYTES, length);
    }
    cipher.applyKeystream(data, envelope.offset(), ENVELOPE_BYTES, length);
    return gmac.verify(envelope, length);
  }
}
