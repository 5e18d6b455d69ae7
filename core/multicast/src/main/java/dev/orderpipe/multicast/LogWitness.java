package dev.orderpipe.multicast;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.PauseDetector;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.protocol.witness.WitnessRequestDecoder;
import dev.orderpipe.protocol.witness.WitnessResponseEncoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells the sequencers the newest log entry that this replica knows to be committed. It keeps that
 * across recoveries and epochs, because it holds whatever becomes of the stage's state.
 *
 * <p>An order or risk replica can compute an entry that is answered before it learns of the commit.
 * So it also names its newest <em>speculative</em> entry. A log may lack that, but this witness
 * then does not confirm it. A reply replica needs none: it answers only what it knows to be
 * committed.
 *
 * <p>After a start or a pause, the witness is <em>stale</em>: it may have forgotten later entries.
 * It then keeps naming the same entry, until a serving leader has found that entry in its log and
 * has returned its commit index.
 *
 * <p>The batches after a silence may be those of another history. So it also reports the entry that
 * they have <em>superseded</em>, until a serving leader has found that in its log.
 */
public final class LogWitness {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
  private static final long REPORT_INTERVAL_NS = 90_000_000;

  private static final long MIN_SILENCE_NS = 100_000_000;
  private static final int MAX_SUPERSEDED_ENTRIES = 64;

  private record LogEntry(long index, long digest) {}

  private final Deque<LogEntry> supersededEntries = new ArrayDeque<>();
  private final ReceivedBatch batch = new ReceivedBatch();
  private final BatchOrigin origin = new BatchOrigin();
  private final WitnessRequestDecoder request = new WitnessRequestDecoder();
  private final WitnessResponseEncoder response = new WitnessResponseEncoder();
  private final Environment environment;
  private final Transport transport;
  private final PauseDetector pauses;

  private long newestIndex;
  private long newestDigest;
  private long newestNs;
  private long speculativeIndex;
  private long speculativeDigest;
  private long staleIndex;
  private long staleDigest;

  /** Identifies the period for which this witness is stale; 0 while it is current. */
  private long staleToken;

  private long nextReportNs;

  LogWitness(Environment environment, Transport transport) {
    this.environment = environment;
    this.transport = transport;
    pauses = new PauseDetector(environment.getClock(), MAX_PAUSE);
    markStale();
  }

  /** Returns the settings that name the cluster and partition of the log. */
  public TransportSettings getTransportSettings() {
    return transport.getSettings();
  }

  public long getLogIndex() {
    return staleToken == 0 ? newestIndex : staleIndex;
  }

  public long getLogDigest() {
    return staleToken == 0 ? newestDigest : staleDigest;
  }

  /** Takes the entry that an earlier process has stored. Must precede the first message. */
  public void restoreEntry(long index, long digest) {
    recordEntry(index, digest);
    staleIndex = index;
    staleDigest = digest;
  }

  /** Must be called several times a second, because a longer interval counts as a pause. */
  public void sendReportIfDue(long nowNs) {
    if (nowNs >= nextReportNs) {
      nextReportNs = nowNs + REPORT_INTERVAL_NS;
      detectPause();
      sendResponse(transport.getGroupOutbox(Role.SEQUENCER), /* nonce= */ 0);
      sendSupersededEntry();
    }
  }

  void recordBatch(Buffer buffer, int offset, int length) {
    batch.wrap(buffer, offset, length);
    batch.readOrigin(origin);
    if (batch.getIndex() > speculativeIndex && transport.getNode().role() != Role.REPLY) {
      speculativeIndex = batch.getIndex();
      speculativeDigest = origin.getLogDigest();
    }
    recordCommit(origin.getCommitIndex(), origin.getCommitDigest());
  }

  void recordCommit(long index, long digest) {
    if (index <= newestIndex) {
      return;
    }
    long nowNs = environment.getClock().getMonotonicNs();
    if (nowNs - newestNs >= MIN_SILENCE_NS
        && newestIndex > staleIndex
        && supersededEntries.size() < MAX_SUPERSEDED_ENTRIES) {
      supersededEntries.addLast(new LogEntry(newestIndex, newestDigest));
    }
    newestNs = nowNs;
    recordEntry(index, digest);
  }

  void answerRequest(NodeId sequencer, Buffer buffer, int offset) {
    request.wrap(
        buffer, offset, WitnessRequestDecoder.BLOCK_LENGTH, WitnessRequestDecoder.SCHEMA_VERSION);
    detectPause();
    if (staleToken != 0 && request.staleToken() == staleToken) {
      recordEntry(request.commitIndex(), request.commitDigest());
      staleToken = 0;
    }
    sendResponse(transport.getOutbox(sequencer), request.nonce());
    if (!supersededEntries.isEmpty()
        && supersededEntries.getFirst().index() == request.staleToken()) {
      supersededEntries.removeFirst();
      sendSupersededEntry();
    }
  }

  private void recordEntry(long index, long digest) {
    if (index > newestIndex) {
      newestIndex = index;
      newestDigest = digest;
    }
  }

  private void detectPause() {
    if (pauses.pollPause()) {
      markStale();
    }
  }

  /** A memory snapshot also reverts the random generator, so the token includes the time. */
  private void markStale() {
    staleIndex = getLogIndex();
    staleDigest = getLogDigest();
    staleToken =
        (environment.getRandom().nextLong() + environment.getClock().getEpochMicros())
            | Long.MIN_VALUE;
  }

  private void sendResponse(Outbox outbox, long nonce) {
    claimResponse(outbox, nonce)
        .logIndex(getLogIndex())
        .logDigest(getLogDigest())
        .speculativeIndex(speculativeIndex > newestIndex ? speculativeIndex : 0)
        .speculativeDigest(speculativeDigest)
        .staleToken(staleToken)
        .superseded(Flags.encode(false));
  }

  private void sendSupersededEntry() {
    LogEntry entry = supersededEntries.peekFirst();
    if (entry != null) {
      claimResponse(transport.getGroupOutbox(Role.SEQUENCER), /* nonce= */ 0)
          .logIndex(entry.index())
          .logDigest(entry.digest())
          .speculativeIndex(0)
          .speculativeDigest(0)
          .staleToken(entry.index())
          .superseded(Flags.encode(true));
    }
  }

  private WitnessResponseEncoder claimResponse(Outbox outbox, long nonce) {
    int offset = outbox.claim(MessageType.WITNESS_RESPONSE, WitnessResponseEncoder.BLOCK_LENGTH);
    return response
        .wrap(outbox.getBuffer(), offset)
        .nonce(nonce)
        .epochMicros(environment.getClock().getEpochMicros());
  }
}
