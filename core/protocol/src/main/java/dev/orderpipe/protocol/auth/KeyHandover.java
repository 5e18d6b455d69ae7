package dev.orderpipe.protocol.auth;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import javax.crypto.KeyAgreement;

/**
 * One side of the transfer of a new key to the holder of its predecessor. The predecessor
 * authenticates both messages, and an X25519 exchange between single-use secrets hides the new key,
 * so a recording and the predecessor together do not reveal it. Each method takes up to a
 * millisecond, and much longer before it is compiled.
 */
public final class KeyHandover {
  /** Asks for the generation whose lowest byte is {@code keyId}. */
  public record Request(int keyId, Key publicValue) {
    public static final int BYTES = 1 + Key.LENGTH_BYTES;

    public void writeTo(ByteBuffer output) {
      output.put((byte) keyId).put(publicValue.toBytes());
    }

    public static Request readFrom(ByteBuffer input) {
      return new Request(Byte.toUnsignedInt(input.get()), readKey(input));
    }
  }

  /** Answers the request with {@code requestValue}. */
  public record Grant(int generation, Key requestValue, Key publicValue, Key maskedKey) {
    public static final int BYTES = Integer.BYTES + 3 * Key.LENGTH_BYTES;

    public void writeTo(ByteBuffer output) {
      output.putInt(generation).put(requestValue.toBytes());
      output.put(publicValue.toBytes()).put(maskedKey.toBytes());
    }

    public static Grant readFrom(ByteBuffer input) {
      return new Grant(input.getInt(), readKey(input), readKey(input), readKey(input));
    }
  }

  private static final BigInteger BASE_POINT = BigInteger.valueOf(9);

  private final Key secret;
  private final Key publicValue;

  /** {@code secret} must be random, and serve for one new key only. */
  public KeyHandover(Key secret) throws IOException {
    this.secret = secret;
    publicValue = multiplyPoint(BASE_POINT);
  }

  /**
   * Returns whether a holder of {@code nodeKeys} may answer {@code request} of that client or node.
   */
  public static boolean mayGrant(KeyBundle nodeKeys, int principal, int issue, Request request) {
    int generation = nodeKeys.findGeneration(request.keyId());
    // The table that activates a generation also has every revocation that preceded that.
    return generation != KeyBundle.NO_GENERATION
        && !nodeKeys.table().isRevoked(principal, issue)
        && (principal == Principals.NODES || generation == nodeKeys.table().getActiveGeneration());
  }

  public Request createRequest(int keyId) {
    return new Request(keyId & 0xff, publicValue);
  }

  /** Requires {@link #mayGrant}. */
  public Grant createGrant(KeyBundle nodeKeys, int principal, int issue, Request request)
      throws IOException {
    int generation = nodeKeys.findGeneration(request.keyId());
    Key key = requireNonNull(nodeKeys.findKey(principal, generation, issue));
    return new Grant(
        generation,
        request.publicValue(),
        publicValue,
        applyMask(key, request.publicValue(), principal, generation));
  }

  public boolean isAnswer(Grant grant) {
    return grant.requestValue().equals(publicValue);
  }

  /** Adds the key of {@code grant}, which must be authentic and an {@link #isAnswer answer}. */
  public void acceptGrant(Grant grant, Keyring keyring) throws IOException {
    int generation = grant.generation();
    keyring.addKey(
        generation,
        applyMask(grant.maskedKey(), grant.publicValue(), keyring.getPrincipal(), generation));
  }

  private Key applyMask(Key key, Key peerValue, int principal, int generation) throws IOException {
    byte[] bigEndian = peerValue.toBytes();
    for (int index = 0; index < bigEndian.length / 2; index++) {
      byte low = bigEndian[index];
      bigEndian[index] = bigEndian[bigEndian.length - 1 - index];
      bigEndian[bigEndian.length - 1 - index] = low;
    }
    Key shared = multiplyPoint(new BigInteger(1, bigEndian));
    return key.xorKey(shared.deriveKey("handover " + principal + " " + generation));
  }

  private Key multiplyPoint(BigInteger point) throws IOException {
    try {
      KeyFactory factory = KeyFactory.getInstance("X25519");
      KeyAgreement agreement = KeyAgreement.getInstance("X25519");
      agreement.init(
          factory.generatePrivate(
              new XECPrivateKeySpec(NamedParameterSpec.X25519, secret.toBytes())));
      agreement.doPhase(
          factory.generatePublic(new XECPublicKeySpec(NamedParameterSpec.X25519, point)), true);
      return Key.fromBytes(agreement.generateSecret());
    } catch (GeneralSecurityException e) {
      throw new IOException("the X25519 exchange failed: " + e.getMessage(), e);
    }
  }

  private static Key readKey(ByteBuffer input) {
    byte[] bytes = new byte[Key.LENGTH_BYTES];
    input.get(bytes);
    return Key.fromBytes(bytes);
  }
}
