package dev.orderpipe.backup;

import dev.orderpipe.io.Disk;
import dev.orderpipe.recorder.store.AuditFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows an audit record's hash chain backwards. It changes no file, and reads each only once. */
final class ChainVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ChainVerifier.class);

  private record Prefix(AuditFile file, long lastSequence) {}

  private final Map<Prefix, AuditFilePrefix> verifiedParts = new HashMap<>();
  private final Disk disk;

  ChainVerifier(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the chain that ends at {@code lastSequence} with {@code lastDigest}. It starts after a
   * gap or a defect, or once it has the required days and over {@code minBytes}.
   *
   * @param files sorted by their first sequence numbers
   */
  AuditChain verifyChain(List<AuditFile> files, long lastSequence, long lastDigest, long minBytes)
      throws IOException {
    List<AuditFilePrefix> parts = new ArrayList<>();
    long endSequence = lastSequence;
    long chainBytes = 0;
    for (AuditFile file : files.reversed()) {
      if (file.firstSequence() > endSequence) {
        continue;
      }
      if (file.lastSequence() < endSequence) {
        break;
      }
      AuditFilePrefix part;
      try {
        part = verifyPart(new Prefix(file, endSequence));
      } catch (IOException e) {
        LOG.warn("The backup's file {} is corrupt: {}", file.name(), e.getMessage());
        return new AuditChain(
            parts, lastSequence, new AuditChain.Defect(file, /* isCorrupt= */ true));
      }
      if (part == null || !isPredecessor(part, parts, lastDigest)) {
        return new AuditChain(
            parts, lastSequence, new AuditChain.Defect(file, /* isCorrupt= */ false));
      }
      parts.addFirst(part);
      chainBytes += part.file().length();
      if (chainBytes > minBytes && AuditChain.countDayChanges(parts) >= RequiredDays.COUNT) {
        break;
      }
      endSequence = file.firstSequence() - 1;
    }
    return new AuditChain(parts, lastSequence, null);
  }

  private boolean isPredecessor(
      AuditFilePrefix part, List<AuditFilePrefix> successors, long lastDigest) throws IOException {
    long digest = part.file().lastDigest();
    return successors.isEmpty()
        ? digest == lastDigest
        : successors.getFirst().isSuccessorOf(disk, digest);
  }

  private @Nullable AuditFilePrefix verifyPart(Prefix prefix) throws IOException {
    AuditFilePrefix part = verifiedParts.get(prefix);
    if (part == null) {
      part = AuditFilePrefix.verifyFile(disk, prefix.file(), prefix.lastSequence());
      if (part != null) {
        verifiedParts.put(prefix, part);
      }
    }
    return part;
  }
}
