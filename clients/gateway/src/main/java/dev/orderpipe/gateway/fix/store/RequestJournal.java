package dev.orderpipe.gateway.fix.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The requests of one client that have a pending report and no final one. Not thread-safe. */
public interface RequestJournal {
  /** Stores nothing, for a gateway without a disk. */
  RequestJournal NONE =
      new RequestJournal() {
        @Override
        public List<Entry> readEntries() {
          return List.of();
        }

        @Override
        public long appendRequest(long receivedMicros, ByteBuffer body) {
          return 0;
        }

        @Override
        public void removeRequest(long handle) {}
      };

  /** {@code body} has the fields of the FIX message from MsgType(35) on. */
  record Entry(long handle, long receivedMicros, ByteBuffer body) {}

  /** Returns what an earlier process has left, oldest first. Call it once, before the others. */
  List<Entry> readEntries() throws IOException;

  /** Returns the entry's handle. */
  long appendRequest(long receivedMicros, ByteBuffer body) throws IOException;

  void removeRequest(long handle) throws IOException;
}
