package dev.orderpipe.supervisor.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
  private static final long LIVE_BYTES = 400 << 20;

  private final List<NodeId> collectingNodes = new ArrayList<>();
  private final List<NodeId> reservingNodes = new ArrayList<>();
  private final List<CollectionSchedule> schedules =
      NodeId.ALL.stream().map(node -> createSchedule(node, 0)).toList();

  @Test
  void collectsOnOneNodePerTimeSliceAndOnEveryNodeOncePerMinute() {
    for (int timeSlice = 0; timeSlice < NodeId.COUNT; timeSlice++) {
      long epochMs = 62_500 + timeSlice * 5000L;
      schedules.forEach(schedule -> schedule.collectIfDue(epochMs, 0));
      assertThat(collectingNodes).isEqualTo(NodeId.ALL.subList(0, timeSlice + 1));
    }
  }

  @Test
  void collectsOnceIfSeveralCallsFallInOneTimeSlice() {
    schedules.getFirst().collectIfDue(62_500, 0);
    schedules.getFirst().collectIfDue(62_501, 0);

    assertThat(collectingNodes).hasSize(1);
  }

  @Test
  void sequencerCollectsEarlyAfterAGrowthOf48Mib() {
    CollectionSchedule schedule = schedules.getFirst();
    schedule.collectIfDue(62_500, 0);

    schedule.collectIfDue(67_500, LIVE_BYTES + (47 << 20));
    assertThat(collectingNodes).hasSize(1);

    schedule.collectIfDue(67_800, LIVE_BYTES + (48 << 20));
    assertThat(collectingNodes).hasSize(2);
  }

  @Test
  void collectsEarlyAfterAGrowthOf192MibAndAQuarterOfTheLiveHeap() {
    CollectionSchedule schedule = schedules.getLast();
    schedule.collectIfDue(57_500, 0);

    schedule.collectIfDue(67_500, LIVE_BYTES + (291 << 20));
    assertThat(collectingNodes).hasSize(1);

    schedule.collectIfDue(72_500, LIVE_BYTES + (292 << 20));
    assertThat(collectingNodes).hasSize(2);
  }

  @Test
  void commitsTheReserveOnlyBeforeCollectingAHeapThatHasGrown() {
    CollectionSchedule schedule = schedules.getFirst();
    schedule.collectIfDue(62_500, 0);
    schedule.collectIfDue(122_500, LIVE_BYTES + (15 << 20));
    schedule.collectIfDue(127_500, LIVE_BYTES + (16 << 20));
    assertThat(reservingNodes).isEmpty();

    schedule.collectIfDue(182_500, LIVE_BYTES + (16 << 20));
    assertThat(reservingNodes).hasSize(1);
  }

  @Test
  void neverCollectsBelowTheMinimumGrowth() {
    CollectionSchedule schedule = createSchedule(NodeId.ALL.getFirst(), 384 << 20);
    schedule.collectIfDue(62_500, 383 << 20);
    schedule.collectIfDue(67_500, 383 << 20);
    assertThat(collectingNodes).isEmpty();

    schedule.collectIfDue(72_500, 384 << 20);
    assertThat(collectingNodes).hasSize(1);
  }

  private CollectionSchedule createSchedule(NodeId node, long minGrowthBytes) {
    return new CollectionSchedule(
        node,
        () -> reservingNodes.add(node),
        () -> {
          collectingNodes.add(node);
          return LIVE_BYTES;
        },
        minGrowthBytes);
  }
}
