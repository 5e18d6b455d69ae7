package dev.orderpipe.workload.replay;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Divides a text into chunks of whole lines. */
final class LineChunker {
  private final Reader input;

  private char[] buffer;
  private int length;

  /** A chunk has about {@code chunkLength} characters, unless one line is longer. */
  LineChunker(Reader input, int chunkLength) {
    this.input = input;
    buffer = new char[chunkLength];
  }

  /** Returns null at the end of the text. */
  @Nullable String readChunk() throws IOException {
    while (fillBuffer()) {
      int end = findLastLineEnd();
      if (end > 0) {
        return removeChunk(end);
      }
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    return length == 0 ? null : removeChunk(length);
  }

  /** Returns false if the text has ended. */
  private boolean fillBuffer() throws IOException {
    while (length < buffer.length) {
      int count = input.read(buffer, length, buffer.length - length);
      if (count < 0) {
        return false;
      }
      length += count;
    }
    return true;
  }

  /** A carriage return at the buffer's end may be followed by a line feed. */
  private int findLastLineEnd() {
    int end = buffer[length - 1] == '\r' ? length - 1 : length;
    while (end > 0 && buffer[end - 1] != '\n' && buffer[end - 1] != '\r') {
      end--;
    }
    return end;
  }

  private String removeChunk(int end) {
    String chunk = new String(buffer, 0, end);
    length -= end;
    System.arraycopy(buffer, end, buffer, 0, length);
    return chunk;
  }
}
