package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.Role;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The checkers that look inside the nodes of one partition. They outlive its processes. */
public final class PartitionCheckers {
  private final RequestChecker requests = new RequestChecker();
  private final LogChecker log = new LogChecker(requests);
  private final ConfirmationChecker confirmation = new ConfirmationChecker();
  private final FeedChecker feed = new FeedChecker(log, confirmation, requests);
  private final Map<Role, DigestChecker> digestsByStage = new EnumMap<>(Role.class);
  private final Set<Long> corruptedSequences = new HashSet<>();
  private final Set<Long> taintedBatchDigests = new HashSet<>();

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

  DigestChecker getDigestChecker(Role stage) {
    return digestsByStage.computeIfAbsent(stage, _ -> new DigestChecker());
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
