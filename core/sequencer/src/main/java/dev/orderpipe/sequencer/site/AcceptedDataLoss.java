package dev.orderpipe.sequencer.site;

import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.Timeline;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's statement that this log lacks acknowledged entries. Every sequencer of the group
 * stores it, so whichever leads first starts a timeline before it stamps any request, as after a
 * restore. A crash can cause a second timeline, but never none.
 */
public final class AcceptedDataLoss {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptedDataLoss.class);
  private static final String FILE_NAME = "accepted-data-loss";

  private final Disk dataDisk;
  private final Environment environment;
  private boolean isPending;

  /** The last committed sequence number when this member first caught up. */
  private long caughtUpSequence = Long.MAX_VALUE;

  /** Blocking. */
  public AcceptedDataLoss(Disk dataDisk, Environment environment) {
    this.dataDisk = dataDisk;
    this.environment = environment;
    try {
      isPending = dataDisk.listFiles().contains(FILE_NAME);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stores the statement on the disk of a stopped sequencer. Blocking. */
  public static void writeFile(Disk dataDisk) throws IOException {
    dataDisk.replaceFile(FILE_NAME, FILE_NAME + ".partial", new byte[0]);
  }

  public boolean isPending() {
    return isPending;
  }

  /** Returns the record that follows {@code state}. A promotion of the standby supersedes it. */
  public TimelineStarted createRecord(SequencerState state) {
    SiteMap map = state.getSites().getMap();
    long id =
        Timeline.createId(map.timeline().getGeneration() + 1, environment.getRandom().nextInt());
    return new TimelineStarted(
        new Timeline(
            id, map.timeline().id(), state.getLastSequence(), state.getLastTimestampMicros()),
        map.primary().id(),
        /* losesData= */ true,
        map.admission().restrictAfterRestore());
  }

  /** Withdraws the statement once the group has committed the first record of its new leader. */
  public void recordProgress(boolean isCaughtUp, long committedSequence) {
    if (!isPending || !isCaughtUp) {
      return;
    }
    caughtUpSequence = Math.min(caughtUpSequence, committedSequence);
    if (committedSequence > caughtUpSequence) {
      isPending = false;
      deleteFile();
    }
  }

  private void deleteFile() {
    try (Worker worker = environment.createWorker(FILE_NAME, Environment.Priority.BACKGROUND)) {
      worker.submit(
          () -> {
            dataDisk.delete(FILE_NAME);
            dataDisk.syncDirectory();
            return true;
          },
          _ -> {},
          failure -> LOG.warn("Cannot delete the file {}: {}", FILE_NAME, failure.toString()));
    }
  }
}
