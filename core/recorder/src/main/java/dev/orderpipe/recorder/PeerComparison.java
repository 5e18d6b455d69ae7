package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.recorder.store.AuditFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the end of this sequencer's record with the records of {@code peers}. Blocking. */
record PeerComparison(List<NodeId> peers, FeedClient client, SlotChannel slots) {
  /** In ascending order of significance. */
  enum Result {
    UNKNOWN,
    /** A peer's record resumes only after that end. */
    ABSENT,
    DIFFERENT,
    EQUAL
  }

  Result compareEnd(AuditFile last) {
    return peers.stream()
        .map(peer -> compareWithPeer(peer, last))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private Result compareWithPeer(NodeId peer, AuditFile last) {
    try {
      long sequence = last.lastSequence();
      FeedClient.Answer answer = client.fetchEntries(slots.getAddress(peer), sequence, 0);
      if (answer.status() == FetchStatus.ABSENT) {
        return Result.ABSENT;
      } else if (answer.status() != FetchStatus.FOUND && answer.lastSequence() > 0) {
        // Another history can have fewer sequence numbers in more entries.
        sequence = answer.lastSequence();
        answer = client.fetchEntries(slots.getAddress(peer), sequence, 0);
      }
      DecidedEntry entry = findEntry(answer.entries(), sequence);
      if (entry == null
          || (sequence < last.lastSequence() && entry.getIndex() < last.lastIndex())) {
        return Result.UNKNOWN;
      }
      return entry.getDigest() == last.lastDigest() ? Result.EQUAL : Result.DIFFERENT;
    } catch (IOException _) {
      return Result.UNKNOWN;
    }
  }

  private static @Nullable DecidedEntry findEntry(BlockCursor entries, long sequence)
      throws IOException {
    DecidedEntry entry = entries.nextEntry();
    while (entry != null && entry.getLastSequence() < sequence) {
      entry = entries.nextEntry();
    }
    return entry;
  }
}
