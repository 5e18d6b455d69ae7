package dev.orderpipe.simulatedio.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PollingContractTest extends IoContract {
  private final List<Object> results = new ArrayList<>();
  private Worker worker;

  @BeforeEach
  void createWorker() {
    worker = fixture.getEnvironment().createWorker("worker", Environment.Priority.BACKGROUND);
  }

  @Test
  void completesJobsInSubmissionOrderAfterClose() {
    List<Integer> expected = IntStream.range(0, 1000).boxed().toList();
    expected.forEach(value -> worker.submit(() -> value, results::add, results::add));
    worker.close();
    fixture.runUntil(() -> results.size() == expected.size());
    assertThat(results).isEqualTo(expected);
  }

  @Test
  void acceptsJobFromCompletionOfPreviousJob() {
    submitCountdown(500);
    fixture.runUntil(() -> results.size() == 500);
    assertThat(results).startsWith(500, 499).endsWith(1).doesNotHaveDuplicates();
  }

  @Test
  void passesIoExceptionToCompletion() {
    IOException failure = new IOException("disk full");
    worker.submit(
        () -> {
          throw failure;
        },
        results::add,
        results::add);
    worker.submit(() -> "next", results::add, results::add);
    fixture.runUntil(() -> results.size() == 2);
    assertThat(results).containsExactly(failure, "next");
  }

  @Test
  void uncheckedExceptionOfJobStopsPollingThread() {
    worker.submit(
        () -> {
          throw new ArithmeticException("planted defect");
        },
        results::add,
        results::add);
    assertThatThrownBy(() -> fixture.runUntil(() -> !results.isEmpty()))
        .hasStackTraceContaining("planted defect");
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, 2_500_000})
  void callsIdleAgentAtItsDeadline(long delayNs) {
    Clock clock = fixture.getEnvironment().getClock();
    long deadlineNs = clock.getMonotonicNs() + delayNs;
    fixture.setDeadlineNs(deadlineNs);
    fixture.setWork(() -> clock.getMonotonicNs() >= deadlineNs && results.add("expired") ? 1 : 0);
    fixture.runUntil(() -> !results.isEmpty());
    assertThat(results).containsExactly("expired");
  }

  private void submitCountdown(int count) {
    if (count > 0) {
      worker.submit(
          () -> count,
          value -> {
            results.add(value);
            submitCountdown(value - 1);
          },
          results::add);
    }
  }
}
