package dev.orderpipe.backup;

import dev.orderpipe.io.Disk;
import dev.orderpipe.recorder.store.RecordFile;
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

  private record Prefix(RecordFile file, long lastSequence) {}

  private final Map<Prefix, RecordPart> verifiedParts = new HashMap<>();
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
  RecordChain verifyChain(List<RecordFile> files, long lastSequence, long lastDigest, long minBytes)
      throws IOException {
    List<RecordPart> parts = new ArrayList<>();
    long endSequence = lastSequence;
    long chainBytes = 0;
    for (RecordFile file : files.reversed()) {
      if (file.firstSequence() > endSequence) {
        continue;
      }
      if (file.lastSequence() < endSequence) {
        break;
      }
      RecordPart part;
      try {
        part = verifyPart(new Prefix(file, endSequence));
      } catch (IOException e) {
        LOG.warn("The backup's file {} is corrupt: {}", file.name(), e.getMessage());
        return new RecordChain(
            parts, lastSequence, new RecordChain.Defect(file, /* isCorrupt= */ true));
      }
      if (part == null || !isPredecessor(part, parts, lastDigest)) {
        return new RecordChain(
            parts, lastSequence, new RecordChain.Defect(file, /* isCorrupt= */ false));
      }
      parts.addFirst(part);
      chainBytes += part.file().length();
      if (chainBytes > minBytes && RecordChain.countDayChanges(parts) >= RequiredDays.COUNT) {
        break;
      }
      endSequence = file.firstSequence() - 1;
    }
    return new RecordChain(parts, lastSequence, null);
  }

  private boolean isPredecessor(RecordPart part, List<RecordPart> successors, long lastDigest)
      throws IOException {
    long digest = part.file().lastDigest();
    return successors.isEmpty()
        ? digest == lastDigest
        : successors.getFirst().isSuccessorOf(disk, digest);
  }

  private @Nullable RecordPart verifyPart(Prefix prefix) throws IOException {
    RecordPart part = verifiedParts.get(prefix);
    if (part == null) {
      part = RecordPart.verifyFile(disk, prefix.file(), prefix.lastSequence());
      if (part != null) {
        verifiedParts.put(prefix, part);
      }
    }
    return part;
  }
}
