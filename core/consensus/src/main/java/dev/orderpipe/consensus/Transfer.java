package dev.orderpipe.consensus;

import dev.orderpipe.consensus.store.EntryCursor;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;

/** The result of a request for committed entries. */
sealed interface Transfer {
  /** The first byte of a bulk response. */
  byte ENTRIES_TAG = 1;

  byte SNAPSHOT_TAG = 2;

  /** Consecutive entries from the requested index through {@code lastIndex}. */
  record Entries(EntryCursor cursor, long lastIndex) implements Transfer {
    static Entries wrap(BulkMessage message) {
      Buffer buffer = new Buffer(message.getArray());
      int offset = message.getOffset();
      int limit = offset + message.getLength();
      long lastIndex = 0;
      for (var all = new EntryCursor(buffer, offset, limit); all.hasEntry(); all.advance()) {
        lastIndex = all.getEntry().getIndex();
      }
      return new Entries(new EntryCursor(buffer, offset, limit), lastIndex);
    }
  }

  /** The peer has trimmed the requested entry, and sends its base instead. */
  record Base(Snapshot snapshot) implements Transfer {}
}
