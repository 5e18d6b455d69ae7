package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.stages.LoggedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainOrderPathTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void producesTheRowsAndAnswersOfTheRules(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    try (TradingScript shortcut = new TradingScript();
        TradingScript rules = new TradingScript()) {
      ((RiskStateMachine) rules.chain.getStage(Role.RISK).getMachine()).disablePlainPath();
      for (int round = 1; round <= 60; round++) {
        List<String> steps =
            new ArrayList<>(List.of("deposit 1 40", "deposit 2 40", "deposit 3 2"));
        for (int i = 0; i < 100; i++) {
          steps.add(drawStep(random, 100 * round + i, round / 20 + 1));
        }
        for (TradingScript script : List.of(shortcut, rules)) {
          script.chain.decideRecord(
              LoggedRecord.createOpenOrderLimit(round % 7 == 0 ? 10 : 1000, 0));
          if (round % 20 == 0) {
            script.runLine("end_of_day " + round / 20);
            script.runLine("day " + (round / 20 + 1));
          }
        }
        // A cancel has a candidate row only if its order was in an earlier batch.
        for (int start = 0; start < steps.size(); start += 5) {
          List<String> batch = steps.subList(start, Math.min(steps.size(), start + 5));
          shortcut.applySteps(batch);
          rules.applySteps(batch);
          assertThat(shortcut.chain.getRiskOutput().hasSamePayload(rules.chain.getRiskOutput()))
              .as("%s", batch)
              .isTrue();
        }

        assertThat(shortcut.chain.listDigests())
            .as("round %d", round)
            .isEqualTo(rules.chain.listDigests());
      }
      shortcut.runLine("deposit 1 1");
    }
  }

  /** Most steps are plain, or differ from a plain one in a single value. */
  private static String drawStep(SplittableRandom random, int number, int day) {
    int target = number - random.nextInt(4, 20);
    String order = (target % 3 + 1) + " A" + target;
    int choice = random.nextInt(100);
    if (choice < 45) {
      return "order %d A%d %s %s IBM %s %s"
          .formatted(
              number % 3 + 1,
              choice == 0 ? number - 3 : number,
              drawWord(random, "buy", "sell", "sell_short"),
              drawWord(random, "2", "0.5", "3000000000"),
              drawWord(random, "1", "0.00001", "300000"),
              drawWord(
                  random, "", "tif=gtc", "tif=ioc", "client=desk", "day=0", "day=" + (day + 1)));
    } else if (choice < 92) {
      return "cancel %s %s"
          .formatted(
              order,
              drawWord(
                  random,
                  "",
                  "side=buy",
                  "side=sell",
                  "symbol=IBM",
                  "symbol=MSFT",
                  "day=0",
                  "order_day=" + day));
    } else if (choice < 96) {
      return "fill " + order + " 1 0.01";
    }
    return choice < 97
        ? "mass_cancel " + random.nextInt(1, 4)
        : "set_account_status %d %s"
            .formatted(random.nextInt(1, 4), drawWord(random, "active", "closing_only"));
  }

  /** Prefers the first word. */
  private static String drawWord(SplittableRandom random, String... words) {
    return words[random.nextInt(3) == 0 ? random.nextInt(words.length) : 0];
  }
}
