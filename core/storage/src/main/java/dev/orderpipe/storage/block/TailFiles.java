package dev.orderpipe.storage.block;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The snapshot files of an append-only buffer that is not full yet. Blocking; one thread at a time.
 *
 * <p>The buffer is cut at fixed offsets into full chunks and one partial, possibly empty, chunk. A
 * full chunk is written once, and the files do not depend on when earlier snapshots were taken.
 * Chunks are numbered across consecutive buffers.
 */
public final class TailFiles implements Closeable {
  private static final int CHUNKS_PER_BUFFER = 8;

  private final FileScope scope;
  private final String prefix;
  private final long firstChunkNumber;
  private final ByteBuffer buffer;
  private final int chunkBytes;
  private final List<RandomFileReader> chunks = new ArrayList<>();

  public TailFiles(FileScope scope, String prefix, long bufferNumber, ByteBuffer buffer) {
    this.scope = scope;
    this.prefix = prefix;
    this.buffer = buffer;
    firstChunkNumber = bufferNumber * CHUNKS_PER_BUFFER;
    chunkBytes = buffer.capacity() / CHUNKS_PER_BUFFER;
  }

  /** Returns the number of the buffer whose chunks are in {@code series}, or 0 if it is empty. */
  public static long getBufferNumber(FileSeries series) {
    return series.getNumbers().isEmpty() ? 0 : series.getNumbers().first() / CHUNKS_PER_BUFFER;
  }

  /** Fills the buffer from the chunks in {@code series}, and returns the number of bytes. */
  public int load(FileSeries series) throws IOException {
    int length = 0;
    while (length == chunks.size() * chunkBytes) {
      StoredFile file = series.getFile(firstChunkNumber + chunks.size());
      if (file.length() > chunkBytes || length + file.length() >= buffer.capacity()) {
        throw new CorruptFileException(file.toString(), "invalid chunk length " + file.length());
      }
      try (StoredFileReader input = scope.getStore().openReader(file)) {
        input.readFully(buffer.slice(length, (int) file.length()));
      }
      chunks.add(scope.openReader(file));
      length += (int) file.length();
    }
    return length;
  }

  /** Returns the files of the buffer's first {@code length} bytes, and writes the missing ones. */
  public List<StoredFile> write(int length) throws IOException {
    int reusableCount = countReusableChunks(length);
    closeChunksFrom(reusableCount);
    for (int i = reusableCount; i <= length / chunkBytes; i++) {
      try (StoredFileWriter output =
          scope.getStore().createWriter(prefix + (firstChunkNumber + i))) {
        output.write(buffer.slice(i * chunkBytes, getChunkLength(i, length)));
        chunks.add(scope.finishFile(output));
      }
    }
    return chunks.stream().map(RandomFileReader::getFile).toList();
  }

  /** Returns how many of the buffer's first {@code length} bytes {@link #write} would not read. */
  public int getReusableLength(int length) {
    return Math.min(length, countReusableChunks(length) * chunkBytes);
  }

  /** Returns how many of the buffer's first {@code length} bytes are in full chunks. */
  public int roundDownToChunks(int length) {
    return length - length % chunkBytes;
  }

  @Override
  public void close() throws IOException {
    closeChunksFrom(0);
  }

  private int countReusableChunks(int length) {
    int count = 0;
    while (count < chunks.size() && isReusable(count, length)) {
      count++;
    }
    return count;
  }

  private boolean isReusable(int chunkIndex, int length) {
    StoredFile file = chunks.get(chunkIndex).getFile();
    return file.length() == getChunkLength(chunkIndex, length) && scope.getStore().contains(file);
  }

  private int getChunkLength(int chunkIndex, int length) {
    return Math.min(chunkBytes, length - chunkIndex * chunkBytes);
  }

  private void closeChunksFrom(int chunkIndex) throws IOException {
    while (chunks.size() > chunkIndex) {
      scope.closeReader(chunks.removeLast());
    }
  }
}
