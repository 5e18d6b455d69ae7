package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The ends of the logs of a partition's stopped sequencers on this machine. */
final class StoppedLogs {
  private final Map<NodeConfig, LogTail> tails = new LinkedHashMap<>();
  private final LocalFiles files;
  private long highestBaseIndex;

  /** Also reads the logs of the sequencers that {@code files} does not select. */
  StoppedLogs(LocalFiles files, WorkDirectory work, Consumer<String> warnings) throws IOException {
    this.files = files;
    for (NodeConfig node : files.listStoppedSequencers()) {
      try {
        tails.put(node, LogTail.readTail(work.createDisk(files.listSegments(node))));
        if (files.isCurrentInstance(node)) {
          long baseIndex = LogAudit.readBaseIndex(work.createDisk(files.listLogBaseFiles(node)));
          highestBaseIndex = Math.max(highestBaseIndex, baseIndex);
        }
      } catch (IOException e) {
        warnings.accept("cannot read the log of " + node.getFileName() + ": " + e);
      }
    }
  }

  /** Returns the selected sequencer that {@code filter} accepts and that has committed the most. */
  Optional<NodeConfig> findLongestLog(Predicate<NodeConfig> filter) {
    return tails.entrySet().stream()
        .filter(tail -> files.sequencers().contains(tail.getKey()) && filter.test(tail.getKey()))
        .max(Map.Entry.comparingByValue(Comparator.comparingLong(LogTail::getCommitIndex)))
        .map(Map.Entry::getKey);
  }

  /**
   * An acknowledged request is in two of the three logs, so any two of them bound the history. The
   * local directory of another machine's sequencer may be an old copy, as after a restore.
   *
   * @param recordedIndex the last entry in the audit record
   */
  PartitionEnd findEnd(long recordedIndex) {
    List<LogTail> current =
        tails.entrySet().stream()
            .filter(tail -> files.isCurrentInstance(tail.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    long sequence = current.stream().mapToLong(LogTail::getLastEventSequence).max().orElse(0);
    long intactIndex = current.stream().mapToLong(LogTail::getLastIndex).max().orElse(0);
    // A restored log has no entry, and begins where the record ends.
    boolean lacksRecordedEntries = intactIndex < recordedIndex && recordedIndex != highestBaseIndex;
    if (!files.areSequencersOnOneMachine()) {
      return new PartitionEnd(sequence, "the sequencers' logs are on several machines");
    } else if (current.size() < NodeId.MAJORITY) {
      return new PartitionEnd(
          sequence, "this machine has the logs of fewer than two stopped sequencers");
    } else if (lacksRecordedEntries
        || current.stream()
            .anyMatch(tail -> tail.getCommitIndex() > Math.max(intactIndex, recordedIndex))) {
      return new PartitionEnd(sequence, "the last entries of the log are corrupt or missing");
    }
    return new PartitionEnd(sequence, null);
  }
}
