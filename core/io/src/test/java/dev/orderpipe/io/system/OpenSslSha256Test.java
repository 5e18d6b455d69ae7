package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.Sha256;
import dev.orderpipe.io.system.linux.Linux;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenSslSha256Test {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 55, 56, 64, 4095, 4096, 4097, 65_000})
  void continuesEachSavedStateLikeTheJdk(int length) throws Exception {
    assumeTrue(Linux.isAvailable() && OpenSslSha256.tryCreate() != null);
    Sha256 sha256 = Objects.requireNonNull(OpenSslSha256.tryCreate());
    byte[] message = new byte[Sha256.BLOCK_BYTES + length];
    new SplittableRandom(length).nextBytes(message);
    byte[] state = sha256.hashFirstBlock(Arrays.copyOf(message, Sha256.BLOCK_BYTES));
    byte[] hash = new byte[Sha256.HASH_BYTES];
    sha256.finishHash(sha256.hashFirstBlock(new byte[Sha256.BLOCK_BYTES]), hash, 0, 7, hash);

    sha256.finishHash(state, message, Sha256.BLOCK_BYTES, length, hash);

    assertThat(hash).isEqualTo(MessageDigest.getInstance("SHA-256").digest(message));
  }
}
