package dev.orderpipe.consensus;

import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.LogAudit;
import dev.orderpipe.consensus.store.StoreSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.NetworkConditions;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One seeded run: random faults under load, followed by a check of progress. At most one disk at a
 * time is old, empty or corrupt, which is the limit of P12.
 */
final class FaultSchedule {
  private static final int STEP_COUNT = 60;

  private final TestGroup group;
  private final RandomGenerator random;
  private final SimulatedDisk[] backups = new SimulatedDisk[NodeId.GROUP_SIZE];
  private final int rotationWeight;
  private TestMember damagedMember;
  private int entriesPerInterval = 1;

  FaultSchedule(long seed) {
    random = new SplittableRandom(seed);
    rotationWeight = 10 * random.nextInt(4);
    int writesInFlight = random.nextInt(1, 4);
    StoreSettings store =
        StoreSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES)
            .withMaxWritesInFlight(writesInFlight)
            .withRetentionBytes(random.nextInt(2 << 20));
    var settings =
        new LogSettings(store, 1 + random.nextInt(writesInFlight), random.nextInt(1, 16 << 10));
    group = new TestGroup(seed, random.nextInt(5, 300), settings);
  }

  TestGroup runToCompletion() throws IOException {
    group.formatAndStart();
    offerLoad();
    for (int step = 0; step < STEP_COUNT; step++) {
      TestMember member = selectMember();
      switch (random.nextInt(10 + rotationWeight)) {
        case 0, 1 -> injectProcessFault(member);
        case 2, 3 -> injectNetworkFault(member);
        case 4 -> damageDisk(member);
        case 5 -> changeUsage(member);
        case 6, 7 -> repairMember(member);
        case 8 -> repairAll();
        case 9 -> injectSingleFault(member);
        default -> rotateMajority();
      }
      awaitNextStep();
    }
    checkProgress();
    return group;
  }

  /** Half of the steps end just after a change of state, where the protocol is most exposed. */
  private void awaitNextStep() {
    int maxMicros = List.of(1_000, 10_000, 120_000, 120_000, 600_000).get(random.nextInt(5));
    if (random.nextBoolean()) {
      TestMember member = selectMember();
      long view = member.log.getView();
      MemberState state = random.nextInt(4) == 0 ? MemberState.VIEW_CHANGE : MemberState.ACTIVE;
      group.simulation.runUntil(
          () -> member.log.getView() > view && member.log.getState() == state,
          Duration.ofMillis(200));
      maxMicros = random.nextBoolean() ? 300 : 5_000;
    }
    group.simulation.runFor(Duration.ofNanos(1_000L * random.nextInt(maxMicros)));
  }

  /** Lets a healthy group detect and handle one fault without interference. */
  private void injectSingleFault(TestMember member) throws IOException {
    repairAll();
    group.runForMillis(20);
    injectProcessFault(member);
    group.runForMillis(150);
  }

  /** Leaves exactly two members connected, so that successive majorities overlap in only one. */
  private void rotateMajority() throws IOException {
    repairAll();
    group.network.isolate(selectMember().name);
  }

  private void checkProgress() throws IOException {
    repairAll();
    group.network.setConditions(NetworkConditions.RELIABLE);
    entriesPerInterval = 1;
    long expectedIndex = group.history.getLastIndex() + 200;
    group.runUntil(
        () ->
            group.members.stream()
                .allMatch(member -> member.log.getCommitIndex() >= expectedIndex));
    entriesPerInterval = 0;
    group.awaitConvergence();
    for (TestMember member : group.members) {
      LogAudit.readEntries(
          member.dataDisk,
          entry -> group.history.recordDelivery(entry.getIndex(), entry.getDigest()));
    }
  }

  private void offerLoad() {
    group.offerEntries(entriesPerInterval);
    group.simulation.schedule(Duration.ofNanos(random.nextInt(8_000_000)), this::offerLoad);
  }

  /** Prefers the leader of the highest view. */
  private TestMember selectMember() {
    long view =
        group.members.stream().mapToLong(member -> member.log.getView()).max().orElseThrow();
    return group.members.get(
        random.nextInt(3) == 0 ? ViewState.getLeaderReplicaIndex(view) : random.nextInt(3));
  }

  private void injectProcessFault(TestMember member) {
    switch (random.nextInt(9)) {
      case 0 -> member.process.pause();
      case 1 -> member.losePower();
      case 2 -> group.members.forEach(TestMember::losePower);
      case 3 -> group.members.forEach(TestMember::crash);
      case 4 -> member.dataDisk.setStalled(true);
      case 5 -> member.dataDisk.setLatency(Duration.ZERO, Duration.ofMillis(20));
      default -> member.crash();
    }
  }

  private void injectNetworkFault(TestMember member) {
    String other = group.getSuccessor(member, random.nextInt(1, 3)).name;
    switch (random.nextInt(6)) {
      case 0 -> group.network.isolate(member.name);
      case 1 -> group.network.partition(member.name, other);
      case 2 -> group.network.setLinkLoss(member.name, other, 1);
      case 3 -> group.network.setInboundLoss(member.name, random.nextBoolean() ? 1 : 0.5);
      case 4 -> group.network.setOutboundLoss(member.name, random.nextBoolean() ? 1 : 0.5);
      default ->
          group.network.setConditions(
              NetworkConditions.RELIABLE
                  .withLoss(random.nextDouble(0.2))
                  .withDuplication(random.nextDouble(0.2))
                  .withReordering(
                      random.nextDouble(0.2), Duration.ofMillis(random.nextBoolean() ? 2 : 500)));
    }
  }

  private void changeUsage(TestMember member) {
    backups[member.replicaIndex] = member.dataDisk.createCopy();
    entriesPerInterval = random.nextInt(6);
    boolean excluded = random.nextInt(3) == 0;
    group.members.forEach(each -> each.log.setExcluded(member.replicaIndex, excluded));
    if (member.isRunning() && random.nextBoolean()) {
      member.log.abdicate("the test requests it");
    }
    if (member.isRunning() && member.log.getCommitIndex() > 0) {
      member.startRead(Math.max(1, member.log.getCommitIndex() - random.nextInt(300)));
    }
  }

  private void damageDisk(TestMember member) throws IOException {
    boolean recovered =
        damagedMember == null
            || (damagedMember.isRunning() && damagedMember.log.getState() == MemberState.ACTIVE);
    if (!recovered && !member.equals(damagedMember)) {
      return;
    }
    damagedMember = member;
    member.crash();
    if (random.nextBoolean()) {
      member.losePower();
    }
    SimulatedDisk backup = backups[member.replicaIndex];
    backups[member.replicaIndex] = member.dataDisk.createCopy();
    if (backup != null && random.nextBoolean()) {
      member.dataDisk.restore(backup);
    } else if (random.nextBoolean()) {
      member.dataDisk.flipRandomBit();
      member.dataDisk.flipRandomBit();
    } else {
      member.dataDisk.erase();
    }
    member.start();
  }

  private void repairMember(TestMember member) throws IOException {
    member.dataDisk.setStalled(false);
    member.dataDisk.setLatency(Duration.ofNanos(50_000), Duration.ofNanos(500_000));
    member.process.resume();
    member.start();
  }

  private void repairAll() throws IOException {
    group.network.heal();
    for (TestMember member : group.members) {
      repairMember(member);
    }
  }
}
