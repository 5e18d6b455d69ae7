package dev.orderpipe.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.workload.latency.LatencyReport;
import dev.orderpipe.workload.latency.Percentiles;
import dev.orderpipe.workload.latency.SecondReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeBoundTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          BOUND,    DELAY_US, REFUSED, UNANSWERED, REFUSAL_MS, VIOLATIONS
          NO_PAUSE, 100000,   0,       0,          0,          ''
          NO_PAUSE, 100001,   0,       0,          0,          'a request took 101 ms, and the limit is 100 ms'
          NO_PAUSE, 1,        1,       1,          0,          2 requests got no decision
          FAILOVER, 1000000,  0,       0,          0,          ''
          FAILOVER, 1000001,  0,       0,          0,          'a request took 1001 ms, and the limit is 1000 ms'
          FAILOVER, 1,        1,       1,          0,          2 requests got no decision
          OUTAGE,   60000000, 1,       1,          1000,       ''
          OUTAGE,   1,        1,       1,          1001,       'the first refusal took 1001 ms, and the limit is 1000 ms'
          """)
  void reportsOnlyFiguresBeyondTheirLimits(
      TimeBound bound,
      long delayMicros,
      long refusedCount,
      long unansweredCount,
      long refusalMillis,
      String expected) {
    Percentiles delays = new Percentiles(1, 1, 1, delayMicros);
    SecondReport second = new SecondReport(0, 1, refusedCount, unansweredCount, delays, 0);
    LatencyReport report = new LatencyReport(List.of(second), List.of(), delays, delays, 1);

    List<String> violations =
        bound.listViolations(report, Map.of(TimeBound.REFUSAL_FIGURE, refusalMillis));

    assertThat(String.join("; ", violations)).isEqualTo(expected);
  }
}
