package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules against flapping must not keep a faulty leader while clients refuse requests. */
class ExhaustedHandoverBudgetTest extends GroupScenario {
  private static final LogSettings SETTINGS = LogSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void permitsAnotherHandoverWhileTheLeaderIsSeverelySlow(boolean sharesCores) throws IOException {
    startGroup(
        /* snapshotInterval= */ 50,
        SETTINGS.withDetection(sharesCores ? DetectionSettings.TOLERANT : DetectionSettings.FAST));
    for (int round = 0; round < 8; round++) {
      TestMember current = group.getLeader();
      group.network.heal();
      // A gradual increase is no silence.
      for (int delayMillis = 5; delayMillis <= 50; delayMillis += 5) {
        Duration delay = Duration.ofMillis(delayMillis);
        group.network.setOutboundDelay(current.name, delay, delay);
        refuseRequests(current, /* maxMillis= */ 10);
      }
      refuseRequests(current, /* maxMillis= */ 3000);

      assertThat(current.log.isLeader()).as("round %d", round).isFalse();
      group.runUntil(() -> group.members.stream().anyMatch(member -> member.log.isLeader()));
    }
  }

  @Test
  void excludedLeaderDoesNotWaitForItsSuccessorToWarmUp() throws IOException {
    startGroup(
        /* snapshotInterval= */ 50,
        SETTINGS.withTimers(Duration.ofMillis(20), /* defersHandover= */ true));
    second.crash();
    second.start();
    assertGroupCommits();
    for (TestMember member : group.members) {
      member.log.setExcluded(leader.replicaIndex, true);
      member.log.setExcluded(third.replicaIndex, true);
    }

    refuseRequests(leader, /* maxMillis= */ 3000);
    group.runForMillis(500);

    assertThat(group.getLeader()).isSameAs(second);
  }

  @Test
  void healthyLeaderKeepsItsViewUnderOverload() throws IOException {
    startGroup(/* snapshotInterval= */ 50);

    refuseRequests(leader, /* maxMillis= */ 5000);

    assertThat(leader.log.isLeader()).isTrue();
  }

  private void refuseRequests(TestMember member, int maxMillis) {
    for (int millis = 0; millis < maxMillis && member.log.isLeader(); millis += 10) {
      member.log.recordRefusal();
      group.offerEntries(1);
      group.runForMillis(10);
    }
  }
}
