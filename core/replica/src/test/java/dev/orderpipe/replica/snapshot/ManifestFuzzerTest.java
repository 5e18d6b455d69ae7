package dev.orderpipe.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.ContentHash;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManifestFuzzerTest {
  @Test
  void everyBitFlipBehindAValidChecksumIsRejectedOrDecoded() throws IOException {
    StoredFile file = new StoredFile("run-1", 100, new ContentHash(1, 2));
    byte[] encoded = new Manifest(StreamPosition.INITIAL, 3, List.of(file, file)).encode();
    int bodyEnd = encoded.length - Integer.BYTES;
    int bitCount = (bodyEnd - FileHeader.LENGTH) * Byte.SIZE;
    int validCount = 0;
    for (int bit = 0; bit < bitCount; bit++) {
      byte[] body = Arrays.copyOfRange(encoded, FileHeader.LENGTH, bodyEnd);
      body[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      validCount += ManifestFuzzer.checkBody(body) ? 1 : 0;
    }

    assertThat(validCount).isStrictlyBetween(0, bitCount);
  }
}
