package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.decision.DecisionFilesBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes a snapshot of the reply stage, without sessions, from plain values. Blocking. */
public final class ReplySnapshotBuilder {
  private final FileStore store;
  private final DecisionFilesBuilder decisions;

  public ReplySnapshotBuilder(FileStore store, StorageSettings settings) {
    this.store = store;
    decisions = new DecisionFilesBuilder(store, settings);
  }

  /**
   * Adds a decision that is kept for good. The sequence numbers ascend, and a retry of an omitted
   * one gets {@code day_expired}.
   */
  public void addDecision(long sequence, byte reasonCode, boolean isOrder) throws IOException {
    decisions.addDecision(sequence, (byte) (reasonCode | (isOrder ? StageOutputs.ORDER_FLAG : 0)));
  }

  /** Returns the durable files, each pinned once, of the state before {@code nextSequence}. */
  public List<StoredFile> writeSnapshot(long nextSequence) throws IOException {
    List<StoredFile> files = new ArrayList<>(decisions.writeFiles(nextSequence));
    files.add(new ReplyStateFile(nextSequence, new ReplySessionTable()).captureFile(store).call());
    return files;
  }
}
