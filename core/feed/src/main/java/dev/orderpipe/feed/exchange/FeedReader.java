package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.exchange.FeedClient.Answer;
import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Reads every record of a partition in sequence order. It stays with one sequencer for as long as
 * that has the next record or is up to date, unless {@link #enableLiveReceivers} was called.
 * Blocking, and not thread-safe.
 */
public final class FeedReader implements Closeable {
  /** Consumes the current record of {@code entry}, and must not move its cursor. */
  public interface RecordHandler {
    void onRecord(DecidedEntry entry) throws IOException;
  }

  /** Stands for the digest of an entry that was not read. */
  public static final long UNKNOWN_DIGEST = 0;

  /**
   * A sequencer that is silent for this long beyond the requested wait is left for the next one.
   */
  private static final int FAILOVER_TIMEOUT_MS = 150;

  /** A poll takes no further answer of a stream once it has passed this many records. */
  private static final int MAX_RECORDS_PER_POLL = 4096;

  /** A reader that is at most this many records behind counts as up to date. */
  private static final int MAX_LIVE_BACKLOG = 1024;

  private final FeedClient client;
  private long nextSequence;
  private long previousDigest;
  private long lastKnownSequence;
  private int replicaIndex;

  /** Whether a handler has thrown, so that a stream would continue too far ahead. */
  private boolean hasUnpassedRecords;

  private boolean followsRetention;
  private @Nullable String outageCause;
  private boolean usesLiveReceivers;
  private @Nullable LiveReceivers receivers;

  /** Starts at {@code firstSequence}, with the sequencer at {@code replicaIndex}. */
  public FeedReader(FeedClient client, long firstSequence, int replicaIndex) {
    this(client, firstSequence, UNKNOWN_DIGEST, replicaIndex);
  }

  /** Continues only the history in which {@code firstSequence - 1} has {@code previousDigest}. */
  public FeedReader(FeedClient client, long firstSequence, long previousDigest, int replicaIndex) {
    this.client = client;
    this.previousDigest = previousDigest;
    this.replicaIndex = replicaIndex;
    nextSequence = firstSequence;
  }

  /**
   * Makes this reader take the first copy of each entry from all sequencers while it is up to date.
   * That starts threads, so the client's environment must not be a simulated one.
   */
  public void enableLiveReceivers() {
    usesLiveReceivers = true;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns the digest of the entry with the record before {@link #getNextSequence}. */
  public long getPreviousDigest() {
    return previousDigest;
  }

  /** Returns the newest confirmed sequence number that any sequencer has named. */
  public long getLastKnownSequence() {
    return lastKnownSequence;
  }

  /** Returns why no sequencer served the last poll, or null if one did. */
  public @Nullable String getOutageCause() {
    return outageCause;
  }

  /**
   * Passes the next records to {@code handler}, after waiting up to {@code maxWaitMs} for the
   * first. A record for which {@code handler} throws is passed again by the next call.
   *
   * @throws PositionGoneException if all three sequencers lack the next record
   * @throws PositionLostException if the previous record is not of the sequencers' history
   */
  public void pollRecords(int maxWaitMs, RecordHandler handler) throws IOException {
    followPrimary();
    if (receivers != null && tryPollQueue(receivers.getQueue(), maxWaitMs, handler)) {
      return;
    }
    closeReceivers();
    long endSequence = nextSequence + MAX_RECORDS_PER_POLL;
    do {
      Answer answer = fetchAnswer(maxWaitMs);
      if (answer != null) {
        passRecords(answer.entries(), handler);
      }
    } while (nextSequence < endSequence && client.hasWaitingAnswer());
    if (usesLiveReceivers
        && outageCause == null
        && lastKnownSequence >= nextSequence - 1
        && lastKnownSequence < nextSequence + MAX_LIVE_BACKLOG) {
      client.closeStream();
      receivers = new LiveReceivers(client, replicaIndex, nextSequence, maxWaitMs);
    }
  }

  @Override
  public void close() throws IOException {
    closeReceivers();
    client.closeStream();
  }

  /** For a caller that reads the answers itself. Returns null in an outage. */
  @Nullable Answer pollAnswer(int maxWaitMs) throws IOException {
    followPrimary();
    return fetchAnswer(maxWaitMs);
  }

  /** Ends a stream unless that continues at {@code sequence}. */
  void seekPosition(long sequence, long digest) throws IOException {
    if (sequence != nextSequence) {
      client.closeStream();
    }
    advancePosition(sequence, digest);
  }

  /** Follows {@link #pollAnswer}. */
  void advancePosition(long sequence, long digest) {
    nextSequence = sequence;
    previousDigest = digest;
    followsRetention = false;
  }

  private void followPrimary() throws IOException {
    if (!hasUnpassedRecords && client.searchPrimary(/* isOutage= */ outageCause != null)) {
      close();
      lastKnownSequence = 0;
    }
  }

  private void closeReceivers() {
    if (receivers != null) {
      receivers.close();
      receivers = null;
    }
  }

  /** Returns false if {@code queue} has overflowed, or no sequencer fills it. */
  private boolean tryPollQueue(FirstCopyQueue queue, int maxWaitMs, RecordHandler handler)
      throws IOException {
    boolean isServed = hasUnpassedRecords || queue.tryTakeEntries(maxWaitMs + FAILOVER_TIMEOUT_MS);
    lastKnownSequence = Math.max(lastKnownSequence, queue.getLastKnownSequence());
    if (isServed) {
      passRecords(queue.getTakenEntries(), handler);
    }
    return isServed;
  }

  private void passRecords(BlockCursor entries, RecordHandler handler) throws IOException {
    hasUnpassedRecords = true;
    for (DecidedEntry entry = entries.nextEntry(); entry != null; entry = entries.nextEntry()) {
      followsRetention = false;
      Invariants.check(
          entry.getFirstSequence() <= nextSequence,
          "the feed has no gap",
          entry.getFirstSequence(),
          nextSequence);
      if (previousDigest != UNKNOWN_DIGEST
          && entry.contradictsDigest(nextSequence - 1, previousDigest)) {
        throw new PositionLostException(nextSequence - 1);
      }
      while (entry.nextRecord()) {
        if (entry.getRecord().getSequence() == nextSequence) {
          handler.onRecord(entry);
          nextSequence++;
          previousDigest = entry.getDigest();
        }
      }
    }
    hasUnpassedRecords = false;
  }

  /**
   * Moves to the oldest record from which the sequencers together have no gap, and returns false
   * without a majority's answers. Until a record is passed, it also follows their retention.
   */
  public boolean trySkipToRetainedRecord() throws KeyRevokedException {
    long startSequence = nextSequence;
    for (long sequence = startSequence; ; ) {
      List<String> causes = new ArrayList<>();
      List<Answer> answers = fetchFromAll(sequence, causes);
      if (answers.size() < NodeId.MAJORITY) {
        outageCause = String.join("; ", causes);
        return false;
      }
      LongSummaryStatistics gapStarts = summarizeNextSequences(answers, FetchStatus.FOUND);
      LongSummaryStatistics gapEnds = summarizeNextSequences(answers, FetchStatus.ABSENT);
      if (gapStarts.getCount() > 0 && gapStarts.getMin() > 0) {
        sequence = gapStarts.getMax();
      } else if (gapStarts.getCount() == 0
          && gapEnds.getMin() < Long.MAX_VALUE
          && (sequence == startSequence || causes.isEmpty())) {
        sequence = gapEnds.getMin();
        startSequence = sequence;
      } else {
        nextSequence = startSequence;
        followsRetention = true;
        return true;
      }
    }
  }

  private List<Answer> fetchFromAll(long sequence, List<String> causes) throws KeyRevokedException {
    List<Answer> answers = new ArrayList<>();
    for (int attempt = 0; attempt < NodeId.GROUP_SIZE; attempt++, selectNextSequencer()) {
      Answer answer = tryFetch(sequence, 0, causes);
      if (answer != null) {
        answers.add(answer);
      }
    }
    return answers;
  }

  private static LongSummaryStatistics summarizeNextSequences(
      List<Answer> answers, FetchStatus status) {
    return answers.stream()
        .filter(answer -> answer.status() == status)
        .mapToLong(Answer::nextSequence)
        .summaryStatistics();
  }

  private @Nullable Answer fetchAnswer(int maxWaitMs) throws IOException {
    List<String> causes = new ArrayList<>();
    List<Long> retainedSequences = new ArrayList<>();
    int shorterLogCount = 0;
    // After an outage the timeout is long, because the cause may be a slow network or disk.
    client.setTimeoutMs(
        outageCause == null ? maxWaitMs + FAILOVER_TIMEOUT_MS : Network.BULK_TIMEOUT_MS);
    for (int attempt = 0; attempt < NodeId.GROUP_SIZE; attempt++, selectNextSequencer()) {
      Answer answer = tryFetch(nextSequence, maxWaitMs, causes);
      if (answer == null) {
        continue;
      }
      if (previousDigest != UNKNOWN_DIGEST && answer.lastSequence() < nextSequence - 1) {
        shorterLogCount += answer.coversLog() ? 1 : 0;
        causes.add(describeCause("has decisions only through " + answer.lastSequence()));
        continue;
      }
      if (answer.status() != FetchStatus.ABSENT) {
        outageCause = null;
        return answer;
      }
      retainedSequences.add(answer.nextSequence());
      causes.add(
          describeCause(
              "lacks sequence numbers " + nextSequence + " to " + (answer.nextSequence() - 1)));
    }
    // The previous record was committed, so any majority has it unless it was lost.
    if (shorterLogCount >= NodeId.MAJORITY) {
      throw new PositionLostException(nextSequence - 1);
    }
    if (retainedSequences.size() == NodeId.GROUP_SIZE) {
      long retainedSequence = Collections.min(retainedSequences);
      if (!followsRetention || retainedSequence == Long.MAX_VALUE) {
        throw new PositionGoneException(nextSequence, retainedSequence);
      }
      nextSequence = retainedSequence;
    }
    outageCause = String.join("; ", causes);
    return null;
  }

  /** Returns null, and adds to {@code causes}, if the current sequencer has no usable answer. */
  private @Nullable Answer tryFetch(long sequence, int maxWaitMs, List<String> causes)
      throws KeyRevokedException {
    try {
      Answer answer =
          client.isStreaming() && !hasUnpassedRecords
              ? client.readAnswer()
              : client.fetchEntries(client.getAddress(replicaIndex), sequence, maxWaitMs);
      lastKnownSequence = Math.max(lastKnownSequence, answer.lastSequence());
      if (answer.status() == FetchStatus.BEHIND) {
        causes.add(describeCause("receives no confirmed decisions"));
        return null;
      }
      return answer;
    } catch (KeyRevokedException e) {
      throw e;
    } catch (IOException e) {
      causes.add(describeCause(String.valueOf(e.getMessage())));
      return null;
    }
  }

  private String describeCause(String cause) {
    return NodeId.of(Role.SEQUENCER, replicaIndex) + ": " + cause;
  }

  private void selectNextSequencer() {
    replicaIndex = (replicaIndex + 1) % NodeId.GROUP_SIZE;
  }
}
