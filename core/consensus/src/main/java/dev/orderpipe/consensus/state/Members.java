package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.DetectionSettings;
import dev.orderpipe.consensus.codec.Phase;
import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.consensus.store.VoteStore;
import dev.orderpipe.protocol.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The statuses of all three members. Marks and votes are read from here and never accumulated, so
 * the first status of a new incarnation discards those of the earlier ones.
 */
public final class Members {
  /** On a one-core machine under load, the compilers compete with the nodes for about this long. */
  private static final long WARM_UP_NS = 60_000_000_000L;

  private final List<MemberStatus> statuses =
      IntStream.range(0, NodeId.GROUP_SIZE).mapToObj(MemberStatus::new).toList();
  private final List<FailureDetector> detectors;
  private final DelayMeter delayMeter;
  private final int ownReplicaIndex;
  private final VoteStore votes;
  private final ProtocolClock clock;
  private boolean joinedActiveGroup;

  Members(
      int ownReplicaIndex,
      VoteStore votes,
      ProtocolClock clock,
      DetectionSettings detection,
      DelayMeter delayMeter) {
    detectors =
        Stream.generate(() -> new FailureDetector(detection)).limit(NodeId.GROUP_SIZE).toList();
    this.delayMeter = delayMeter;
    this.ownReplicaIndex = ownReplicaIndex;
    this.votes = votes;
    this.clock = clock;
  }

  public List<MemberStatus> getAll() {
    return statuses;
  }

  public MemberStatus getStatus(int replicaIndex) {
    return statuses.get(replicaIndex);
  }

  public MemberStatus getSelf() {
    return statuses.get(ownReplicaIndex);
  }

  public MemberStatus getFirstPeer() {
    return statuses.get((ownReplicaIndex + 1) % NodeId.GROUP_SIZE);
  }

  public MemberStatus getSecondPeer() {
    return statuses.get((ownReplicaIndex + 2) % NodeId.GROUP_SIZE);
  }

  public MemberStatus getOtherPeer(MemberStatus peer) {
    return peer.equals(getFirstPeer()) ? getSecondPeer() : getFirstPeer();
  }

  public List<MemberStatus> listResponsivePeers() {
    return Stream.of(getFirstPeer(), getSecondPeer()).filter(this::isResponsive).toList();
  }

  public DelayMeter getDelayMeter() {
    return delayMeter;
  }

  public FailureDetector getDetector(int replicaIndex) {
    return detectors.get(replicaIndex);
  }

  public boolean isResponsive(MemberStatus member) {
    return member.getReplicaIndex() == ownReplicaIndex
        || (member.isPublished()
            && !getDetector(member.getReplicaIndex()).isSilent(clock.getNowNs()));
  }

  /** Returns whether {@code member} is responsive, and has heard from this incarnation. */
  public boolean isInContact(MemberStatus member) {
    return isResponsive(member)
        && member.getFields().incarnations(ownReplicaIndex)
            == votes.getVote().incarnations().get(ownReplicaIndex);
  }

  public boolean hasFollower(long view) {
    return isFollowing(getFirstPeer(), view) || isFollowing(getSecondPeer(), view);
  }

  public boolean isFollowing(MemberStatus peer, long view) {
    return peer.isActiveIn(view) && isResponsive(peer);
  }

  /** Returns whether this process started recently, and later than its peers. */
  public boolean isWarmingUp() {
    return joinedActiveGroup && clock.getNowNs() < WARM_UP_NS;
  }

  public void onStatus(int replicaIndex, StatusDecoder received) {
    MemberStatus status = statuses.get(replicaIndex);
    long incarnation = received.incarnations(replicaIndex);
    long knownIncarnation = votes.getVote().incarnations().get(replicaIndex);
    boolean sameIncarnation = incarnation == status.getIncarnation();
    if (Incarnations.isSuperseded(incarnation, knownIncarnation)) {
      return;
    }
    // Under jitter, the statuses that arrive in order are those with the shortest delays.
    delayMeter.recordStatus(replicaIndex, received, getSelf().getIncarnation());
    if (sameIncarnation && received.statusNumber() <= status.getFields().statusNumber()) {
      return;
    }
    if (incarnation > knownIncarnation) {
      votes.setVote(votes.getVote().withIncarnation(replicaIndex, incarnation));
    }
    joinedActiveGroup |= !status.isPublished() && received.phase() == Phase.ACTIVE;
    status
        .getBuffer()
        .putBytes(0, received.buffer(), received.offset(), StatusDecoder.BLOCK_LENGTH);
    getDetector(replicaIndex)
        .recordArrival(clock.getNowNs(), received.heartbeatIntervalNs(), sameIncarnation);
  }
}
