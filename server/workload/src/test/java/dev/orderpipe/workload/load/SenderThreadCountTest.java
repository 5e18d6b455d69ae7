package dev.orderpipe.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SenderThreadCountTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          gatewayCount, rate,    sharesSockets, maxCount, expected
          20,           400000,  false,         18,       5
          20,           400000,  true,          18,       1
          200,          400000,  false,         18,       10
          200,          1000,    false,         18,       1
          20,           4000000, false,         6,        6
          2,            4000000, true,          18,       2
          20,           400000,  false,         0,        1
          """)
  void followsTheRequestsAndDatagramsPerSecond(
      int gatewayCount, int rate, boolean sharesSockets, int maxCount, int expected) {
    assertThat(LoadScope.selectThreadCount(gatewayCount, rate, sharesSockets, maxCount))
        .isEqualTo(expected);
  }
}
