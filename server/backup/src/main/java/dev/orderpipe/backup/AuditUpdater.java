package dev.orderpipe.backup;

import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.recorder.store.AuditStore.Gap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Extends a backup's audit record, verifies all of it, and fetches again what is corrupt or belongs
 * to another history. It deletes no file.
 */
final class AuditUpdater {
  private static final int MAX_REPAIRS_PER_SEQUENCE = 2 * NodeId.GROUP_SIZE;

  /**
   * The verified record.
   *
   * @param chain ends at the requested entry
   * @param gaps what neither the record nor the sequencers have, newest first
   * @param corruptFiles the names of the files whose corrupt blocks are among {@code gaps}
   */
  record Result(AuditChain chain, List<Gap> gaps, List<String> corruptFiles) {}

  private final List<AuditFile> excludedFiles = new ArrayList<>();
  private final Disk disk;
  private final AuditSource source;
  private final ChainVerifier verifier;
  private AuditStore record;

  AuditUpdater(Disk disk, AuditSource source) throws IOException {
    this.disk = disk;
    this.source = source;
    verifier = new ChainVerifier(disk);
    record = AuditStore.open(disk, Long.MAX_VALUE);
  }

  /** The result is valid until the next update. */
  AuditStore getRecord() {
    return record;
  }

  /**
   * Completes the record through the entry that ends at {@code lastSequence} with {@code
   * lastDigest}.
   *
   * @throws IOException also if the record lacks entries that a sequencer may have
   */
  Result updateRecord(long lastSequence, long lastDigest) throws IOException {
    Map<Long, Integer> repairCounts = new HashMap<>();
    while (true) {
      source.fetchRecord(record, /* firstSequence= */ 1, lastSequence);
      AuditChain newest = verifyChain(lastSequence, lastDigest);
      List<Gap> gaps = new ArrayList<>();
      AuditChain last = verifyOlderChains(newest, gaps);
      AuditChain.Defect defect = last.defect();
      if (defect == null) {
        for (Gap gap : gaps) {
          source.checkAbsence(gap);
        }
        return new Result(newest, gaps, listCorruptFiles(gaps));
      }
      if (repairCounts.merge(last.getFirstSequence(), 1, Integer::sum) > MAX_REPAIRS_PER_SEQUENCE) {
        throw new IOException(
            "every copy of the audit record before sequence number %d %s"
                .formatted(
                    last.getFirstSequence(),
                    defect.isCorrupt()
                        ? "is corrupt when read back from the backup"
                        : "belongs to another history"));
      }
      excludeDefect(defect);
    }
  }

  /** Collects the gaps before {@code chain}, and returns the oldest chain or a defective one. */
  private AuditChain verifyOlderChains(AuditChain chain, List<Gap> gaps) throws IOException {
    AuditChain current = chain;
    while (current.defect() == null && current.getFirstSequence() > 1) {
      long gapEnd = current.getFirstSequence() - 1;
      List<AuditFile> olderFiles =
          record.listFiles().stream().filter(file -> file.firstSequence() <= gapEnd).toList();
      if (olderFiles.isEmpty()) {
        gaps.add(new Gap(1, gapEnd));
        break;
      }
      AuditFile file = olderFiles.getLast();
      gaps.add(new Gap(file.lastSequence() + 1, gapEnd));
      current =
          source.contradictsEntry(file.lastSequence(), file.lastDigest())
              ? new AuditChain(
                  List.of(),
                  file.lastSequence(),
                  new AuditChain.Defect(file, /* isCorrupt= */ false))
              : verifyChain(file.lastSequence(), file.lastDigest());
    }
    return current;
  }

  private AuditChain verifyChain(long lastSequence, long lastDigest) throws IOException {
    return verifier.verifyChain(
        record.listFiles(), lastSequence, lastDigest, /* minBytes= */ Long.MAX_VALUE);
  }

  private void excludeDefect(AuditChain.Defect defect) throws IOException {
    AuditFile file = defect.file();
    if (defect.isCorrupt()) {
      excludedFiles.add(file);
      record.excludeCorruptBlocks(file);
      return;
    }
    // It may be the only copy of requests whose loss an operator has accepted.
    disk.rename(
        file.name(), file.name() + ".abandoned-" + HexFormat.of().toHexDigits(file.lastDigest()));
    disk.syncDirectory();
    record = AuditStore.open(disk, Long.MAX_VALUE);
    source.rotateDonors();
  }

  private List<String> listCorruptFiles(List<Gap> gaps) {
    return excludedFiles.stream()
        .filter(file -> gaps.stream().anyMatch(gap -> overlapsGap(file, gap)))
        .map(AuditFile::name)
        .distinct()
        .toList();
  }

  private static boolean overlapsGap(AuditFile file, Gap gap) {
    return file.firstSequence() <= gap.lastSequence() && gap.firstSequence() <= file.lastSequence();
  }
}
