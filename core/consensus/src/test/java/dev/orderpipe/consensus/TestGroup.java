package dev.orderpipe.consensus;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three members in a simulation, with a source of entries and a shared {@link CommitHistory}. */
public final class TestGroup {
  public static final int MAX_PAYLOAD_BYTES = Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES);
  static final int NO_SNAPSHOTS = Integer.MAX_VALUE;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  final CommitHistory history = new CommitHistory();
  final Simulation simulation;
  final SimulatedNetwork network;
  final LogSettings settings;
  final int snapshotInterval;
  final List<TestMember> members;

  private final Buffer payload = new Buffer(MAX_PAYLOAD_BYTES);
  private final RandomGenerator random;
  private final SimulatedPartition partition;
  private int pendingEntryCount;
  private int minPayloadBytes = Long.BYTES;

  TestGroup(long seed, int snapshotInterval, LogSettings settings) {
    this.snapshotInterval = snapshotInterval;
    this.settings = settings;
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    random = simulation.createRandom();
    partition = SimulatedPartition.SMALLEST_DATAGRAMS.withNodeKey(Key.generate(random));
    members =
        IntStream.range(0, NodeId.GROUP_SIZE)
            .mapToObj(replicaIndex -> new TestMember(this, replicaIndex))
            .toList();
  }

  void formatAndStart() throws IOException {
    for (TestMember member : members) {
      LogDisks.format(member.dataDisk);
    }
    startAll();
    awaitConvergence();
  }

  void startAll() throws IOException {
    for (TestMember member : members) {
      member.start();
    }
  }

  Transport createTransport(Environment environment, int replicaIndex) {
    return partition.openNodeTransport(environment, NodeId.of(Role.SEQUENCER, replicaIndex));
  }

  /** Gives each later entry its own datagram, which a filter can recognize by its length. */
  void useFullSizeEntries() {
    minPayloadBytes = MAX_PAYLOAD_BYTES;
  }

  /** Sets the number of entries that whichever member leads will append. */
  void offerEntries(int count) {
    pendingEntryCount = count;
    members.forEach(member -> member.process.wakeUp());
  }

  void appendPendingEntries(ReplicatedLog log, Transport transport) {
    for (; pendingEntryCount > 0 && log.canAppend(); pendingEntryCount--) {
      payload.putLong(0, random.nextLong());
      log.append(payload, 0, random.nextInt(minPayloadBytes, MAX_PAYLOAD_BYTES + 1));
      if (minPayloadBytes == MAX_PAYLOAD_BYTES) {
        // One datagram per entry lets a network filter drop single entries.
        transport.flush();
      }
    }
  }

  /** Lets a leader stamp and write {@code count} entries, whether or not they can be committed. */
  void stampEntries(int count) {
    offerEntries(count);
    runUntil(() -> pendingEntryCount == 0);
    runForMillis(3);
  }

  void commitEntries(int count) {
    runUntil(() -> findLeader().isPresent());
    long expectedIndex = getLeader().log.getLastIndex() + count;
    offerEntries(count);
    runUntil(() -> history.getLastIndex() >= expectedIndex);
  }

  /** Waits until every running member is active and has delivered the leader's whole log. */
  void awaitConvergence() {
    runUntil(() -> findLeader().filter(this::isFollowedByAll).isPresent());
  }

  TestMember getLeader() {
    return findLeader().orElseThrow();
  }

  /** Returns the member {@code distance} replica indexes after {@code member}. */
  TestMember getSuccessor(TestMember member, int distance) {
    return members.get((member.replicaIndex + distance) % NodeId.GROUP_SIZE);
  }

  long getCount(String metricName) {
    return members.stream().mapToLong(member -> member.getCount(metricName)).sum();
  }

  void runForMillis(long milliseconds) {
    simulation.runFor(Duration.ofMillis(milliseconds));
  }

  /** Returns the simulated time until {@code condition} held. */
  Duration runUntil(BooleanSupplier condition) {
    long startNs = simulation.getNowNs();
    if (!simulation.runUntil(condition, TIMEOUT)) {
      throw new AssertionError("no progress: " + members);
    }
    return Duration.ofNanos(simulation.getNowNs() - startNs);
  }

  private Optional<TestMember> findLeader() {
    return members.stream()
        .filter(member -> member.isRunning() && member.log.isLeader())
        .max(Comparator.comparingLong(member -> member.log.getView()));
  }

  private boolean isFollowedByAll(TestMember leader) {
    return members.stream()
        .filter(TestMember::isRunning)
        .allMatch(
            member ->
                member.log.getState() == MemberState.ACTIVE
                    && member.log.getView() == leader.log.getView()
                    && member.log.getLeaderReplicaIndex() == leader.replicaIndex
                    && member.log.getCommitIndex() == leader.log.getLastIndex()
                    && member.log.getCommitIndex() == history.getLastIndex());
  }
}
