package dev.orderpipe.gateway.fix.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A journal in a file that exists only while it has an entry. An entry is a flag that is cleared to
 * remove it, a length, a time and the body. It is not synced, so it survives a kill of the process.
 */
public final class RequestJournalFile implements RequestJournal {
  private static final int HEADER_BYTES = 1 + Integer.BYTES + Long.BYTES;

  private final Path file;
  private @Nullable FileChannel channel;
  private long length;
  private int entryCount;

  public RequestJournalFile(Path file) {
    this.file = file;
  }

  @Override
  public List<Entry> readEntries() throws IOException {
    List<Entry> entries = new ArrayList<>();
    ByteBuffer bytes = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    while (bytes.remaining() >= HEADER_BYTES) {
      boolean isPresent = bytes.get() != 0;
      int bodyBytes = bytes.getInt();
      long receivedMicros = bytes.getLong();
      if (bodyBytes <= 0 || bodyBytes > Math.min(bytes.remaining(), Endpoint.MAX_MESSAGE_BYTES)) {
        break;
      }
      if (isPresent) {
        entries.add(new Entry(length, receivedMicros, bytes.slice(bytes.position(), bodyBytes)));
      }
      length = bytes.position(bytes.position() + bodyBytes).position();
    }
    entryCount = entries.size();
    deleteIfEmpty();
    return entries;
  }

  @Override
  public long appendRequest(long receivedMicros, ByteBuffer body) throws IOException {
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + body.remaining());
    writeBytes(
        entry.put((byte) 1).putInt(body.remaining()).putLong(receivedMicros).put(body).flip(),
        length);
    entryCount++;
    length += entry.limit();
    return length - entry.limit();
  }

  @Override
  public void removeRequest(long handle) throws IOException {
    entryCount--;
    writeBytes(ByteBuffer.allocate(1), handle);
    deleteIfEmpty();
  }

  private void writeBytes(ByteBuffer bytes, long offset) throws IOException {
    if (channel == null) {
      channel = FileChannel.open(file, CREATE, WRITE).truncate(length);
    }
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }

  private void deleteIfEmpty() throws IOException {
    if (entryCount == 0) {
      try (FileChannel _ = channel) {
        channel = null;
        length = 0;
        Files.deleteIfExists(file);
      }
    }
  }
}
