package dev.orderpipe.io.system;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Sha256;
import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import org.jspecify.annotations.Nullable;

/**
 * SHA-256 by OpenSSL. The JDK uses the processor's SHA instructions only in code of its optimizing
 * compiler, which a node on a small machine never has, and any other gets late after a restart.
 */
final class OpenSslSha256 implements Sha256 {
  /** The size of {@code SHA256_CTX}, which holds no pointers. */
  private static final int STATE_BYTES = 112;

  private static final int INPUT_BYTES = 4096;

  private final NativeStruct context = new NativeStruct(STATE_BYTES);
  private final NativeStruct data = new NativeStruct(INPUT_BYTES);
  private final NativeFunction initialize = OpenSsl.getFunction("SHA256_Init");
  private final NativeFunction update = OpenSsl.getFunction("SHA256_Update");
  private final NativeFunction finish = OpenSsl.getFunction("SHA256_Final");

  private OpenSslSha256() {}

  /** Returns null if the library or its functions for a single algorithm are missing. */
  static @Nullable Sha256 tryCreate() {
    return OpenSsl.hasFunction("SHA256_Init") ? new OpenSslSha256() : null;
  }

  @Override
  public byte[] hashFirstBlock(byte[] block) {
    Invariants.check(initialize.call(context.address, 0) == 1, "SHA256_Init succeeds");
    hashBytes(block, 0, BLOCK_BYTES);
    byte[] state = new byte[STATE_BYTES];
    context.bytes.get(0, state);
    return state;
  }

  @Override
  public void finishHash(byte[] state, byte[] message, int offset, int length, byte[] hash) {
    context.bytes.put(0, state, 0, STATE_BYTES);
    hashBytes(message, offset, length);
    Invariants.check(finish.call(data.address, context.address) == 1, "SHA256_Final succeeds");
    data.bytes.get(0, hash, 0, HASH_BYTES);
  }

  private void hashBytes(byte[] message, int offset, int length) {
    for (int position = 0; position < length; position += INPUT_BYTES) {
      int partLength = Math.min(INPUT_BYTES, length - position);
      data.bytes.put(0, message, offset + position, partLength);
      Invariants.check(
          update.call(context.address, data.address, partLength) == 1, "SHA256_Update succeeds");
    }
  }
}
