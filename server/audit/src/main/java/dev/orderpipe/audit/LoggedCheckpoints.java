package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the stable checkpoints that a log names: at most one element per checkpoint entry. */
final class LoggedCheckpoints {
  private final BatchReader records = new BatchReader();
  private final NavigableMap<Long, StageDigests> digestsByIndex = new TreeMap<>();

  /** The stages did not continue from these, because they rewound to an earlier checkpoint. */
  private final Set<Long> abandonedIndexes = new HashSet<>();

  private final Set<Long> rewindIndexes = new HashSet<>();

  void addEntry(Entry entry) {
    records.wrap(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    while (records.next()) {
      if (records.getSessionId() == Sessions.SEQUENCER) {
        addRecord(LoggedRecords.findControlRecord(records));
      }
    }
  }

  Optional<StableCheckpoint> findCheckpoint(long index, long logDigest) {
    return Optional.ofNullable(digestsByIndex.get(index))
        .filter(_ -> !abandonedIndexes.contains(index))
        .map(digests -> new StableCheckpoint(index, logDigest, digests));
  }

  boolean hasRewindTo(long index) {
    return rewindIndexes.contains(index);
  }

  private void addRecord(@Nullable ControlRecord record) {
    if (record instanceof ControlRecord.CheckpointStable stable) {
      digestsByIndex.put(stable.checkpointIndex(), stable.digests());
    } else if (record instanceof ControlRecord.Rewind rewind) {
      long index = rewind.checkpointIndex();
      abandonedIndexes.addAll(digestsByIndex.tailMap(index).keySet());
      abandonedIndexes.remove(index);
      rewindIndexes.add(index);
    }
  }
}
