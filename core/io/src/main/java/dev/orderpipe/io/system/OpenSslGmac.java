package dev.orderpipe.io.system;

import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import dev.orderpipe.io.system.socket.Poller;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * GMAC by the system's OpenSSL 3. It allocates nothing per tag, and lasts as long as the process.
 */
final class OpenSslGmac implements Gmac {
  private static final Logger LOG = LoggerFactory.getLogger(OpenSslGmac.class);

  private static final int EVP_CTRL_AEAD_GET_TAG = 0x10;

  private final NativeStruct keyAndNonce = new NativeStruct(KEY_BYTES + NONCE_BYTES);
  private final NativeStruct input = new NativeStruct(Poller.MAX_DATAGRAM_BYTES);
  private final NativeStruct output = new NativeStruct(TAG_BYTES);
  private final NativeFunction initialize;
  private final NativeFunction update;
  private final NativeFunction finish;
  private final NativeFunction control;
  private final long context;

  private OpenSslGmac() {
    if (!OpenSsl.hasFunction("EVP_aes_256_gcm")) {
      throw new IllegalArgumentException("cannot load " + OpenSsl.LIBRARY);
    }
    initialize = OpenSsl.getFunction("EVP_EncryptInit_ex");
    update = OpenSsl.getFunction("EVP_EncryptUpdate");
    finish = OpenSsl.getFunction("EVP_EncryptFinal_ex");
    control = OpenSsl.getFunction("EVP_CIPHER_CTX_ctrl");
    context = OpenSsl.getFunction("EVP_CIPHER_CTX_new").callForAddress(0, 0);
    long cipher = OpenSsl.getFunction("EVP_aes_256_gcm").callForAddress(0, 0);
    if (context == 0 || initialize.call(context, cipher, 0, 0, 0) != 1) {
      throw new IllegalArgumentException(OpenSsl.LIBRARY + " refuses AES-256-GCM");
    }
  }

  /** Returns null if the library is missing or unusable. */
  static @Nullable Gmac tryCreate() {
    try {
      return new OpenSslGmac();
    } catch (IllegalArgumentException e) {
      LOG.warn("Datagrams are encrypted and authenticated more slowly: {}", e.getMessage());
      return null;
    }
  }

  @Override
  public void computeTag(
      byte[] key, byte[] nonce, byte[] message, int offset, int length, byte[] tag) {
    keyAndNonce.bytes.put(0, key).put(KEY_BYTES, nonce);
    input.bytes.put(0, message, offset, length);
    // Without an output buffer, the update takes its input as associated data.
    Invariants.check(
        initialize.call(context, 0, 0, keyAndNonce.address, keyAndNonce.address + KEY_BYTES) == 1
            && update.call(context, 0, output.address, input.address, length) == 1
            && finish.call(context, output.address, output.address) == 1
            && control.call(context, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, output.address, 0) == 1,
        "OpenSSL computes a GMAC tag");
    output.bytes.get(0, tag, 0, TAG_BYTES);
  }
}
