package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Gmac;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.GmacAuthenticator;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The GMAC of datagrams between nodes. Each boot of a node has its own key, and counter and
 * destination are the nonce.
 */
final class DatagramGmac {
  private final Buffer nonce = new Buffer(Gmac.NONCE_BYTES);

  /** By source: the most recently used boot ID, and its key. */
  private final long[] bootIds = new long[NodeId.COUNT];

  private final byte[][] keys = new byte[NodeId.COUNT][0];
  private final GmacAuthenticator authenticator;
  private final Key nodeKey;

  DatagramGmac(@Nullable Gmac nativeGmac, Primitives primitives, Key nodeKey) {
    authenticator = new GmacAuthenticator(nativeGmac, primitives.sha256(), nodeKey);
    this.nodeKey = nodeKey;
  }

  boolean canSign() {
    return authenticator.canSign();
  }

  void sign(EnvelopeDecoder envelope, int signedLength) {
    authenticator.sign(
        getKey(envelope),
        encodeNonce(envelope),
        envelope.buffer().byteArray(),
        envelope.offset(),
        signedLength);
  }

  boolean verify(EnvelopeDecoder envelope, int signedLength) {
    return authenticator.verify(
        getKey(envelope),
        encodeNonce(envelope),
        envelope.buffer().byteArray(),
        envelope.offset(),
        signedLength);
  }

  private byte[] getKey(EnvelopeDecoder envelope) {
    int source = envelope.source();
    if (keys[source].length == 0 || bootIds[source] != envelope.bootId()) {
      bootIds[source] = envelope.bootId();
      String purpose =
          String.join(" ", "gmac", Integer.toString(source), Long.toString(bootIds[source]));
      keys[source] = nodeKey.deriveKey(purpose).toBytes();
    }
    return keys[source];
  }

  private byte[] encodeNonce(EnvelopeDecoder envelope) {
    nonce.putInt(0, envelope.destination());
    nonce.putLong(Integer.BYTES, envelope.counter());
    return nonce.byteArray();
  }
}
