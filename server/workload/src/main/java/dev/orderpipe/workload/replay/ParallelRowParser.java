package dev.orderpipe.workload.replay;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.ByteArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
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
  private static final int ENTRY_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Receives the rows in the order of the file. */
  interface RowHandler {
    /** {@code encodedRow} is a result of {@link SpooledRow#encodeRow}. */
    void onRow(long timeMicros, ByteBuffer encodedRow) throws IOException;
  }

  /** Each row is its time, the offset of its end, and its encoding. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Rows(byte[] entries, int length, long lineCount) {}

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
        passRows(rows, handler);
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
    Request request = new Request();
    byte[] entries = new byte[2 * textLength + ENTRY_HEADER_BYTES + SpooledRow.MAX_BYTES];
    int offset = 0;
    while (parser.parseNextRow(row)) {
      if (entries.length - offset < ENTRY_HEADER_BYTES + SpooledRow.MAX_BYTES) {
        entries = Arrays.copyOf(entries, 2 * entries.length);
      }
      int end = SpooledRow.encodeRow(row, request, entries, offset + ENTRY_HEADER_BYTES);
      ByteArrays.putLong(entries, offset, row.timeMicros);
      ByteArrays.putInt(entries, offset + Long.BYTES, end);
      offset = end;
    }
    return new Rows(entries, offset, table.getLineNumber() - firstLineNumber);
  }

  private static void passRows(Rows rows, RowHandler handler) throws IOException {
    byte[] bytes = rows.entries;
    ByteBuffer entries = ByteBuffer.wrap(bytes);
    for (int offset = 0, end = rows.length, rowEnd; offset < end; offset = rowEnd) {
      rowEnd = ByteArrays.getInt(bytes, offset + Long.BYTES);
      handler.onRow(
          ByteArrays.getLong(bytes, offset),
          entries.limit(rowEnd).position(offset + ENTRY_HEADER_BYTES));
    }
  }
}
