package dev.orderpipe.consensus.transfer;

import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;

/** The result of a request for committed entries. */
public sealed interface Transfer {
  /** The first byte of a bulk response. */
  byte ENTRIES_TAG = 1;

  byte SNAPSHOT_TAG = 2;

  /** {@code count} consecutive entries that end at {@code lastIndex}. */
  record Entries(EntryCursor cursor, long lastIndex, int count) implements Transfer {
    public static Entries wrap(BulkMessage message) {
      Buffer buffer = new Buffer(message.getArray());
      int offset = message.getOffset();
      int limit = offset + message.getLength();
      long lastIndex = 0;
      int count = 0;
      for (var all = new EntryCursor(buffer, offset, limit); all.hasEntry(); all.advance()) {
        lastIndex = all.getEntry().getIndex();
        count++;
      }
      return new Entries(new EntryCursor(buffer, offset, limit), lastIndex, count);
    }
  }

  /** The peer has trimmed the requested entry, and sends its base instead. */
  record Base(Snapshot snapshot) implements Transfer {}
}
