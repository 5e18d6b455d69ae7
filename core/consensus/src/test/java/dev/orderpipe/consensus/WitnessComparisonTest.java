package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.recovery.WitnessReports;
import dev.orderpipe.consensus.recovery.WitnessRequirement;
import dev.orderpipe.consensus.recovery.WitnessResponse;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.witness.WitnessResponseDecoder;
import dev.orderpipe.protocol.witness.WitnessResponseEncoder;
import dev.orderpipe.simulatedio.KnownIssue;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Witnesses that return after their entry has left the cache. */
class WitnessComparisonTest extends GroupScenario {
  private static final long OLD_INDEX = 5;

  private MemberContext context;

  @Test
  void comparesAnEntryOnTheDisk() throws IOException {
    reopenLongLog(TestGroup.NO_SNAPSHOTS);

    assertThat(isContradiction(group.history.getDigest(OLD_INDEX))).isFalse();
    assertThat(isContradiction(group.history.getDigest(OLD_INDEX) + 1)).isTrue();
  }

  @Test
  void acceptsAnEqualEntryThatWasTrimmed() throws IOException {
    reopenLongLog(/* snapshotInterval= */ 20);

    assertThat(isContradiction(group.history.getDigest(OLD_INDEX))).isFalse();
  }

  @Test
  @KnownIssue(
      cause = "No sequencer has the digest of a trimmed entry",
      failure = "detects the trimmed entry")
  void rejectsADifferentEntryThatWasTrimmed() throws IOException {
    reopenLongLog(/* snapshotInterval= */ 20);

    assertThat(isContradiction(group.history.getDigest(OLD_INDEX) + 1))
        .as("detects the trimmed entry")
        .isTrue();
  }

  /** The test never calls {@code doWork}, because a busy leader has no tick. */
  @Test
  void readsTheEntryOfAStaleWitnessWithoutATick() throws IOException {
    reopenLongLog(TestGroup.NO_SNAPSHOTS);
    WitnessCheck check = new WitnessCheck(context);
    check.requireWitnesses();
    int length = WitnessResponseEncoder.BLOCK_LENGTH;
    for (NodeId replica : NodeId.ALL.subList(NodeId.GROUP_SIZE, NodeId.COUNT)) {
      Buffer message = new Buffer(length);
      new WitnessResponseEncoder()
          .wrap(message, 0)
          .logIndex(OLD_INDEX)
          .logDigest(group.history.getDigest(OLD_INDEX) + 1)
          .staleToken(1);
      check.onResponse(
          replica,
          new WitnessResponseDecoder()
              .wrap(message, 0, length, WitnessResponseDecoder.SCHEMA_VERSION));
    }
    assertThat(check.acceptsLog(WitnessRequirement.NONE)).isTrue();

    group.runForMillis(100);

    assertThat(check.acceptsLog(WitnessRequirement.NONE)).isFalse();
  }

  private void reopenLongLog(int snapshotInterval) throws IOException {
    startGroup(
        snapshotInterval,
        LogSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES).withRetentionBytes(0));
    group.commitEntries(1000);
    group.awaitConvergence();
    second.crash();
    context = reopenMember(second);
    context.store().doWork(context.clock().getNowNs());
    Invariants.check(!context.getLog().hasDigest(OLD_INDEX), "the entry has left the cache");
  }

  private boolean isContradiction(long digest) {
    NodeId replica = NodeId.of(Role.REPLY, 0);
    WitnessReports reports = new WitnessReports(context);
    reports.recordReport(replica, new WitnessResponse(OLD_INDEX, digest, 1, 0, 0, 0));
    reports.startReads();
    group.runForMillis(100);
    return reports.isContradictedBy(replica);
  }
}
