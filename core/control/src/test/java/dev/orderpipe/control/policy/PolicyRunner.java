package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.TestLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Drives a policy as the leader does, from time 0. */
final class PolicyRunner {
  private static final long TICK_MILLIS = 10;
  private static final int MAX_RECORD_COUNT = 100;

  final TestLog log = new TestLog();
  final FakeHealth health = new FakeHealth();
  private Policy policy;
  private long nowNs;

  PolicyRunner(Policy policy) {
    this.policy = policy;
  }

  long getNowNs() {
    return nowNs;
  }

  /** Replaces the policy, as a new leader does. */
  void startView(Policy newPolicy) {
    policy = newPolicy;
  }

  /** Returns the records that the policy logs in the next {@code durationMillis}. */
  List<ControlRecord> runForMillis(long durationMillis) {
    List<ControlRecord> records = new ArrayList<>();
    for (long elapsed = 0; elapsed < durationMillis; elapsed += TICK_MILLIS) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
      ControlRecord record;
      while ((record = policy.selectRecord(log.getState(), health, nowNs)) != null) {
        log.appendRecord(record);
        records.add(record);
        assertThat(records)
            .as("the policy reaches a fixed point")
            .hasSizeLessThan(MAX_RECORD_COUNT);
      }
    }
    return records;
  }
}
