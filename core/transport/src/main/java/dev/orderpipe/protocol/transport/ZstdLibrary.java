package dev.orderpipe.protocol.transport;

import com.github.luben.zstd.util.Native;
import java.io.IOException;

/** The native Zstandard library, which is unpacked into {@code java.io.tmpdir} at its first use. */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Loads the library now, so that a later failure cannot stop all nodes at the same batch. */
  public static void loadLibrary() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "cannot load the Zstandard library; java.io.tmpdir (%s) needs 2 MiB of free space and must permit execution: %s"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }
}
