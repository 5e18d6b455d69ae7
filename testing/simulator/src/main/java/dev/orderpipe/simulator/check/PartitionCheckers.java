package dev.orderpipe.simulator.check;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.node.NodeHooks;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The checkers that look inside the nodes of one partition. They outlive its processes. */
public final class PartitionCheckers {
  private final RequestChecker requests = new RequestChecker();
  private final SplitHistory history = new SplitHistory(this);
  private final LogChecker log = new LogChecker(requests, history);
  private final ConfirmationChecker confirmation = new ConfirmationChecker();
  private final FeedChecker feed = new FeedChecker(log, confirmation, requests);
  private final Map<Role, DigestChecker> digestsByStage = new EnumMap<>(Role.class);
  private final Set<Long> corruptedSequences = new HashSet<>();
  private final Set<Long> taintedBatchDigests = new HashSet<>();

  private final Map<Long, Long> logDigestsByOutputDigest = new HashMap<>();

  /** By role: the start of the last output batch in {@code history}. */
  private final long[] recordedSequences = new long[Role.ALL.size()];

  private long lostBatchCount;

  /** Returns how often a replica has applied a batch of an entry that was then not committed. */
  public long getLostBatchCount() {
    return lostBatchCount;
  }

  void recordLostBatch() {
    lostBatchCount++;
  }

  /** Returns the digest of the log entry behind a batch's input, and passes it to the output. */
  long traceLogDigest(long inputDigest, long outputDigest) {
    long logDigest = logDigestsByOutputDigest.getOrDefault(inputDigest, inputDigest);
    logDigestsByOutputDigest.put(outputDigest, logDigest);
    return logDigest;
  }

  /**
   * Returns the hooks of a node that gets no wrong decisions; see {@link LogChecker#observeMember}.
   */
  public NodeHooks createHooks(NodeId node, long viewOffset) {
    ReplicaObserver observer = new ReplicaObserver(node, this);
    return new NodeHooks() {
      @Override
      public ApplyObserver getApplyObserver() {
        return observer;
      }

      @Override
      public StateMachine decorateStateMachine(StateMachine machine) {
        observer.setInvariantCheck(
            machine instanceof RiskStateMachine risk ? risk::checkInvariants : () -> {});
        return machine;
      }

      @Override
      public LogListener decorateLogListener(LogListener listener) {
        return log.observeMember(node, viewOffset, listener);
      }
    };
  }

  public SplitHistory getHistory() {
    return history;
  }

  public LogChecker getLogChecker() {
    return log;
  }

  public ConfirmationChecker getConfirmationChecker() {
    return confirmation;
  }

  public RequestChecker getRequestChecker() {
    return requests;
  }

  public FeedChecker getFeedChecker() {
    return feed;
  }

  public long getDigestComparisonCount() {
    return digestsByStage.values().stream().mapToLong(DigestChecker::getComparisonCount).sum();
  }

  void checkDigest(NodeId replica, long sequence, long digest) {
    boolean isFirst =
        digestsByStage
            .computeIfAbsent(replica.role(), _ -> new DigestChecker())
            .checkDigest(replica, sequence, digest);
    if (isFirst && history.isRecording()) {
      history.addEvent(sequence, child -> child.checkDigest(replica, sequence, digest));
    }
  }

  /** Takes the output of a risk or reply replica whose state is not tainted. */
  void addOutput(Role stage, Buffer batch, int length) {
    BatchReader output = new BatchReader().wrap(batch, 0, length);
    long sequence = output.getFirstSequence();
    if (stage == Role.RISK) {
      requests.addRiskOutput(output);
    } else {
      feed.recordReplies(output);
    }
    if (history.isRecording() && sequence > recordedSequences[stage.index()]) {
      recordedSequences[stage.index()] = sequence;
      Buffer copy = new Buffer(Arrays.copyOf(batch.byteArray(), length));
      history.addEvent(sequence, child -> child.addOutput(stage, copy, length));
    }
  }

  /** Allows one wrong decision per record, because two equal ones would be a majority. */
  boolean tryCorruptSequence(long sequence) {
    return corruptedSequences.add(sequence);
  }

  void markTainted(long batchDigest) {
    taintedBatchDigests.add(batchDigest);
  }

  boolean isTainted(long batchDigest) {
    return taintedBatchDigests.contains(batchDigest);
  }
}
