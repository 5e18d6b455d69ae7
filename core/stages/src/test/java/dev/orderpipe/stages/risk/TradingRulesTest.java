package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scenarios of {@code trading-rules.txt}, each after the lines that precede the first. */
class TradingRulesTest {
  static Stream<Named<List<String>>> readScenarios() throws IOException {
    try (InputStream input = TradingRulesTest.class.getResourceAsStream("/trading-rules.txt")) {
      List<String> parts =
          List.of(new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\n## "));
      return parts.stream().skip(1).map(part -> parseScenario(parts.getFirst(), part));
    }
  }

  @ParameterizedTest
  @MethodSource("readScenarios")
  void decidesScenario(List<String> lines) throws IOException {
    try (TradingScript script = new TradingScript()) {
      lines.forEach(script::runLine);
    }
  }

  /** Much of the state, such as the firm's exposure, is derived from the rows at a load. */
  @ParameterizedTest
  @MethodSource("readScenarios")
  void decidesScenarioWithALoadBeforeEveryRecord(List<String> lines) throws IOException {
    try (TradingScript script = new TradingScript()) {
      for (String line : lines) {
        script.chain.getStage(Role.RISK).reloadFromSnapshot();
        script.runLine(line);
      }
    }
  }

  private static Named<List<String>> parseScenario(String prelude, String scenario) {
    return Named.of(
        scenario.lines().findFirst().orElseThrow(),
        Stream.concat(prelude.lines(), scenario.lines().skip(1))
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .toList());
  }
}
