package dev.orderpipe.cli.traffic;

import dev.orderpipe.io.system.disk.WriteBackPacer;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * A file that a command opens before it fences a gateway, and replaces only afterwards. Closing it
 * before {@link #startWriting} leaves the path as it was.
 */
final class OutputFile implements Closeable {
  private final Path path;
  private final FileOutputStream stream;
  private final WriteBackPacer pacer;
  private boolean deletesOnClose;

  /** Throws {@link CommandException} if {@code path} is not writable. */
  OutputFile(Path path) {
    this.path = path;
    deletesOnClose = Files.notExists(path, LinkOption.NOFOLLOW_LINKS);
    try {
      stream = new FileOutputStream(path.toFile(), /* append= */ true);
    } catch (FileNotFoundException e) {
      throw CommandException.forBadInput("cannot open " + e.getMessage());
    }
    pacer = new WriteBackPacer(path);
  }

  /** Discards the earlier content. */
  OutputStream startWriting() throws IOException {
    deletesOnClose = false;
    if (Files.isRegularFile(path)) {
      stream.getChannel().truncate(0);
    }
    return new FilterOutputStream(stream) {
      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        stream.write(source, offset, length);
        pacer.recordWrite(length);
      }
    };
  }

  @Override
  public void close() throws IOException {
    pacer.close();
    stream.close();
    if (deletesOnClose) {
      Files.deleteIfExists(path);
    }
  }
}
