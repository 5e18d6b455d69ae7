package dev.orderpipe.audit;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Searches the sequencers' own logs for entries, by their digests. */
final class LoggedDigests {
  private final Set<Long> searchedDigests = new HashSet<>();
  private final Set<Long> foundDigests = new HashSet<>();
  private final List<Disk> logs;
  private final Consumer<String> warnings;

  LoggedDigests(List<Disk> logs, Consumer<String> warnings) {
    this.logs = logs;
    this.warnings = warnings;
  }

  /** Returns those of {@code digests} that a log has. Reads all logs if one of them is new. */
  Set<Long> findLogged(List<Long> digests) {
    if (searchedDigests.addAll(digests)) {
      logs.forEach(this::searchLog);
    }
    return digests.stream().filter(foundDigests::contains).collect(Collectors.toSet());
  }

  private void searchLog(Disk log) {
    try {
      LogAudit.readEntries(log, this::visitEntry);
      LogAudit.readTail(log, this::visitEntry);
    } catch (IOException e) {
      warnings.accept("cannot search a log: " + e);
    }
  }

  private void visitEntry(Entry entry) {
    if (searchedDigests.contains(entry.getDigest())) {
      foundDigests.add(entry.getDigest());
    }
  }
}
