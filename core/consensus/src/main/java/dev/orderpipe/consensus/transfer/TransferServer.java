package dev.orderpipe.consensus.transfer;

import dev.orderpipe.consensus.store.DiskReader;
import dev.orderpipe.consensus.store.LogSnapshotStore;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Network;
import java.io.IOException;

/**
 * Answers bulk requests without involving the polling thread. It serves only committed data, which
 * is valid in every view. An empty request is a connection probe.
 */
public final class TransferServer implements Network.BulkHandler {
  private final LogSnapshotStore snapshots;
  private final DiskReader reader;

  public TransferServer(LogStore store) {
    snapshots = store.getSnapshots();
    reader = store.getReader();
  }

  @Override
  public void handle(byte[] request, BulkMessage response) throws IOException {
    if (request.length == 0) {
      return;
    }
    TransferRequest range = TransferRequest.decode(request);
    Snapshot base = snapshots.getBase();
    Snapshot resumeSnapshot = snapshots.getResumeSnapshot();
    if (resumeSnapshot.getIndex() >= range.minResumeIndex()) {
      appendSnapshot(resumeSnapshot, response);
    } else if (range.firstIndex() <= base.getIndex()) {
      appendSnapshot(base, response);
    } else {
      long firstIndex = reader.skipReads(range.firstIndex(), range.skippedChunks());
      appendEntries(firstIndex, range.maxIndex(), response);
    }
  }

  private void appendEntries(long firstIndex, long maxIndex, BulkMessage response)
      throws IOException {
    int headerLength = response.getLength();
    try {
      response.append(Transfer.ENTRIES_TAG);
      reader.readEntries(firstIndex, maxIndex, response);
    } catch (IOException e) {
      // No restart repairs a corrupt entry before the resume point, and no peer may hold it.
      Snapshot resumeSnapshot = snapshots.getResumeSnapshot();
      if (firstIndex > resumeSnapshot.getIndex()) {
        throw e;
      }
      response.trim(0, response.getLength() - headerLength);
      appendSnapshot(resumeSnapshot, response);
    }
  }

  private static void appendSnapshot(Snapshot snapshot, BulkMessage response) {
    response.append(Transfer.SNAPSHOT_TAG);
    response.append(snapshot.encode());
  }
}
