package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The current {@link Vote}, which is written in the background whenever it changes. */
public final class VoteStore {
  private final VoteFile file;
  private final Worker worker;
  private Vote vote;
  private long durableRevision;

  VoteStore(Environment environment, VoteFile file, Vote durableVote) {
    this.file = file;
    worker = environment.createWorker("log-vote", Environment.Priority.LATENCY_CRITICAL);
    vote = durableVote;
    durableRevision = durableVote.revision();
  }

  /** The member may tell its peers about the result only while {@link #isDurable}. */
  public Vote getVote() {
    return vote;
  }

  public void setVote(Vote newVote) {
    boolean idle = isDurable();
    vote = newVote;
    if (idle) {
      startWrite();
    }
  }

  public boolean isDurable() {
    return durableRevision == vote.revision();
  }

  long getDurableRevision() {
    return durableRevision;
  }

  void close() throws IOException {
    worker.close();
    file.close();
  }

  private void startWrite() {
    Vote written = vote;
    worker.submit(
        () -> {
          file.write(written);
          return written;
        },
        this::onWritten,
        failure -> {
          throw new UncheckedIOException("a synchronous write of the vote failed", failure);
        });
  }

  private void onWritten(Vote written) {
    durableRevision = written.revision();
    if (!isDurable()) {
      startWrite();
    }
  }
}
