package dev.orderpipe.replica.snapshot;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.protocol.Checksums;
import dev.orderpipe.storage.FileHeader;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The fuzz target of the manifest decoder behind its checksum. Any body must either cause an {@link
 * IOException} or decode to a manifest that is equal after encoding and decoding.
 */
public final class ManifestFuzzer {
  private static final String FILE_NAME = "fuzzed.manifest";

  private ManifestFuzzer() {}

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] body) throws IOException {
    checkBody(body);
  }

  /** Returns whether {@code body} is valid. */
  static boolean checkBody(byte[] body) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(FileHeader.LENGTH + body.length + Integer.BYTES);
    file.put(FileHeader.encode()).put(body);
    file.putInt(Checksums.computeCrc32c(file.array(), file.position()));
    Manifest manifest;
    try {
      manifest = Manifest.decode(FILE_NAME, file.array());
    } catch (IOException _) {
      return false;
    }
    assertEquals(manifest, Manifest.decode(FILE_NAME, manifest.encode()));
    return true;
  }
}
