package dev.orderpipe.workload.replay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the rows of a request file on all cores, with the results and errors of one sequential
 * pass. Each thread assumes that its chunk of lines starts with a row. A chunk that fails is parsed
 * again in order, and joined with the next one if it ends within a quoted field.
 */
final class ParallelRowParser {
  static final int CHUNK_LENGTH = 256 << 10;

  /** One thread reads the text and one stores the rows, which limits the use of more. */
  private static final int MAX_THREAD_COUNT = 12;

  private static final int CHUNKS_PER_THREAD = 3;

  /** Receives the rows in the order of the file. */
  interface RowHandler {
    /** {@code encodedRow} is a result of {@link RequestRow#encodeTo}, without its row number. */
    void onRow(long timeMicros, int gatewayId, ByteBuffer encodedRow) throws IOException;
  }

  /** Each row is its time, its gateway, its length and its encoding. */
  private record Rows(ByteBuffer entries, long lineCount) {}

  private record Chunk(String text, CompletableFuture<Optional<Rows>> rows) {}

  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private final int threadCount =
      Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
  private final CsvTable header;
  private final LineChunker chunker;
  private final int gatewayCount;
  private final boolean hasExactIds;

  /** Takes over the input of {@code header}, which has not moved to a row. */
  ParallelRowParser(CsvTable header, int chunkLength, int gatewayCount, boolean hasExactIds) {
    this.header = header;
    this.gatewayCount = gatewayCount;
    this.hasExactIds = hasExactIds;
    chunker = new LineChunker(header.getInput(), chunkLength);
  }

  void parseRows(RowHandler handler) throws IOException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("parser").factory())) {
      long lineNumber = header.getLineNumber() + 1;
      for (Chunk chunk = takeChunk(threads); chunk != null; chunk = takeChunk(threads)) {
        Rows rows = chunk.rows.join().orElse(null);
        if (rows == null) {
          rows = parseInOrder(chunk.text, lineNumber, threads);
        }
        passRows(rows.entries, handler);
        lineNumber += rows.lineCount;
      }
    }
  }

  private @Nullable Chunk takeChunk(ExecutorService threads) throws IOException {
    while (chunks.size() < threadCount * CHUNKS_PER_THREAD) {
      String text = chunker.readChunk();
      if (text == null) {
        break;
      }
      chunks.add(new Chunk(text, CompletableFuture.supplyAsync(() -> tryParseText(text), threads)));
    }
    return chunks.poll();
  }

  private Optional<Rows> tryParseText(String text) {
    try {
      return Optional.of(
          parseText(header.createPart(text, /* firstLineNumber= */ 1), text.length()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Rows parseInOrder(String firstText, long lineNumber, ExecutorService threads)
      throws IOException {
    for (StringBuilder text = new StringBuilder(firstText); ; ) {
      CsvTable table = header.createPart(text.toString(), lineNumber);
      try {
        return parseText(table, text.length());
      } catch (MalformedFileException e) {
        Chunk next = table.endsWithinQuotes() ? takeChunk(threads) : null;
        if (next == null) {
          throw e;
        }
        text.append(next.text);
      }
    }
  }

  private Rows parseText(CsvTable table, int textLength) throws IOException {
    long firstLineNumber = table.getLineNumber();
    RowParser parser = new RowParser(table, gatewayCount, hasExactIds);
    RequestRow row = new RequestRow();
    ByteBuffer encoded = ByteBuffer.allocate(SortedSpool.MAX_RECORD_BYTES);
    ByteBuffer entries = ByteBuffer.allocate(2 * textLength);
    while (parser.parseNextRow(row)) {
      int length = row.encodeTo(encoded).remaining();
      if (entries.remaining() < Long.BYTES + 2 * Character.BYTES + length) {
        entries =
            ByteBuffer.allocate(2 * entries.capacity() + 2 * encoded.capacity())
                .put(entries.flip());
      }
      entries
          .putLong(row.timeMicros)
          .putChar((char) row.gatewayId)
          .putChar((char) length)
          .put(encoded);
    }
    return new Rows(entries.flip(), table.getLineNumber() - firstLineNumber);
  }

  private static void passRows(ByteBuffer entries, RowHandler handler) throws IOException {
    for (int end = entries.limit(); entries.position() < end; entries.limit(end)) {
      long timeMicros = entries.getLong();
      int gatewayId = entries.getChar();
      int rowEnd = entries.getChar() + entries.position();
      handler.onRow(timeMicros, gatewayId, entries.limit(rowEnd));
      entries.position(rowEnd);
    }
  }
}
