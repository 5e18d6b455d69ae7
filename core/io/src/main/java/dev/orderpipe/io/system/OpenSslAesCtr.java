package dev.orderpipe.io.system;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * AES-CTR by the system's OpenSSL 3. The JDK uses the processor's AES instructions only in code of
 * its optimizing compiler. One context serves all keys, and is rekeyed when the key changes.
 */
final class OpenSslAesCtr implements AesCtr {
  private static final Cleaner CLEANER = Cleaner.create();

  /** Fits the first-level cache. */
  private static final int CHUNK_BYTES = 8192;

  // The layout of memory. The chunk is last.
  private static final int COUNTER_OFFSET = KEY_BYTES;
  private static final int OUTPUT_LENGTH_OFFSET = COUNTER_OFFSET + BLOCK_BYTES;
  private static final int CHUNK_OFFSET = OUTPUT_LENGTH_OFFSET + BLOCK_BYTES;

  private final NativeStruct memory = new NativeStruct(CHUNK_OFFSET + CHUNK_BYTES);
  private final NativeFunction initialize = OpenSsl.getFunction("EVP_EncryptInit_ex");
  private final NativeFunction update = OpenSsl.getFunction("EVP_EncryptUpdate");
  private final long context = OpenSsl.getFunction("EVP_CIPHER_CTX_new").callForAddress(0, 0);

  private byte @Nullable [] contextKey;

  private OpenSslAesCtr() {
    long address = context;
    NativeFunction free = OpenSsl.getFunction("EVP_CIPHER_CTX_free");
    CLEANER.register(this, () -> free.call(address, 0));
  }

  /** Returns null if the library is missing or refuses the cipher. */
  static @Nullable AesCtr tryCreate() {
    if (!OpenSsl.hasFunction("EVP_aes_256_ctr")) {
      return null;
    }
    OpenSslAesCtr aes = new OpenSslAesCtr();
    long cipher = OpenSsl.getFunction("EVP_aes_256_ctr").callForAddress(0, 0);
    return aes.context != 0 && aes.initialize.call(aes.context, cipher, 0, 0, 0) == 1 ? aes : null;
  }

  @Override
  public Keystream createKeystream(byte[] key) {
    return (data, offset, length) -> applyKeystream(key, data, offset, length);
  }

  private void applyKeystream(byte[] key, byte[] data, int offset, int length) {
    try {
      setCounter(key, data, offset + length);
      encryptChunks(data, offset, length);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each keystream has its own array.
  private void setCounter(byte[] key, byte[] data, int counterOffset) {
    long keyAddress = 0;
    if (key != contextKey) {
      memory.bytes.put(0, key, 0, KEY_BYTES);
      keyAddress = memory.address;
      contextKey = key;
    }
    memory.bytes.put(COUNTER_OFFSET, data, counterOffset, BLOCK_BYTES);
    Invariants.check(
        initialize.call(context, 0, 0, keyAddress, memory.address + COUNTER_OFFSET) == 1,
        "OpenSSL sets the counter");
  }

  private void encryptChunks(byte[] data, int offset, int length) {
    long chunk = memory.address + CHUNK_OFFSET;
    long outputLength = memory.address + OUTPUT_LENGTH_OFFSET;
    for (int position = 0; position < length; position += CHUNK_BYTES) {
      int chunkLength = Math.min(CHUNK_BYTES, length - position);
      memory.bytes.put(CHUNK_OFFSET, data, offset + position, chunkLength);
      Invariants.check(
          update.call(context, chunk, outputLength, chunk, chunkLength) == 1, "OpenSSL encrypts");
      memory.bytes.get(CHUNK_OFFSET, data, offset + position, chunkLength);
    }
  }
}
