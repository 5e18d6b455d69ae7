package dev.orderpipe.recorder.store;

import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gaps that both peers were found to have too, such as the rows from before an upgrade. Each
 * has an empty file, because a restart cannot ask a peer that has failed since. Blocking.
 */
public final class UnavailableGaps {
  private static final Logger LOG = LoggerFactory.getLogger(UnavailableGaps.class);
  private static final String SUFFIX = ".unavailable";

  private final Set<String> names = new HashSet<>();
  private final Disk disk;
  private boolean isLoaded;

  public UnavailableGaps(Disk disk) {
    this.disk = disk;
  }

  /** Stores those of {@code gaps} for which {@code isUnavailable}, and forgets all former gaps. */
  public void updateGaps(List<AuditStore.Gap> gaps, Predicate<AuditStore.Gap> isUnavailable)
      throws IOException {
    if (!isLoaded) {
      disk.listFiles(AuditFile.PREFIX).stream()
          .filter(name -> name.endsWith(SUFFIX))
          .forEach(names::add);
      isLoaded = true;
    }
    List<String> currentNames = gaps.stream().map(UnavailableGaps::formatName).toList();
    for (String name : List.copyOf(names)) {
      if (!currentNames.contains(name)) {
        names.remove(name);
        disk.delete(name);
      }
    }
    for (AuditStore.Gap gap : gaps) {
      if (isUnavailable.test(gap) && names.add(formatName(gap))) {
        LOG.warn(
            "No sequencer's audit record has sequence numbers {} to {}",
            gap.firstSequence(),
            gap.lastSequence());
        disk.open(formatName(gap), Disk.Mode.WRITE).close();
        disk.syncDirectory();
      }
    }
  }

  public boolean containsGaps(List<AuditStore.Gap> gaps) {
    return gaps.stream().map(UnavailableGaps::formatName).allMatch(names::contains);
  }

  private static String formatName(AuditStore.Gap gap) {
    return String.format(
        Locale.ROOT,
        "%s%015d-%015d%s",
        AuditFile.PREFIX,
        gap.firstSequence(),
        gap.lastSequence(),
        SUFFIX);
  }
}
