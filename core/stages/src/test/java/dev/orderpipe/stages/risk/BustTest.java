package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Role;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** A bust reverses its fill in a cash account. {@code trading-rules.txt} has single cases. */
class BustTest {
  private static final List<String> SIDES = List.of("buy", "sell", "sell_short");

  private record Undo(String bust, String expectedHoldings) {}

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void bustsInReverseOrderRestoreBalancePositionsAndCollateral(@ForAll long seed)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    try (TradingScript script = createCashAccount()) {
      Deque<Undo> undos = new ArrayDeque<>();
      for (int round = 0; round < 20; round++) {
        script.runLine("set_position C XYZ " + (random.nextBoolean() ? 0 : drawQuantity(random)));
        script.runLine(
            "set_position C XYZ %s sell_short"
                .formatted(random.nextBoolean() ? 0 : drawQuantity(random)));
        for (int i = random.nextInt(4); i >= 0; i--) {
          undos.push(applyFill(script, "order-" + round + "-" + i, random));
        }
        while (!undos.isEmpty()) {
          Undo undo = undos.pop();
          script.runLine(undo.bust);
          script.runLine("mass_cancel C");
          assertThat(describeHoldings(script)).as(undo.bust).isEqualTo(undo.expectedHoldings);
        }
      }
    }
  }

  @Test
  void aFullTableDropsOnlyItsOldestRecords() throws IOException {
    try (TradingScript script = createCashAccount()) {
      script.applySteps(
          IntStream.range(0, ShortFills.MAX_ROW_COUNT + 1)
              .mapToObj(i -> "fill C order-" + i + " 1 1 sell XYZ")
              .toList());
      script.chain.getStage(Role.RISK).reloadFromSnapshot();
      script.runLine("fill C last 1 1 sell XYZ | late_fill");
      script.runLine("bust C order-2 1 1 sell XYZ");
      script.runLine("bust C order-65536 1 1 sell XYZ");
      script.runLine("bust C last 1 1 sell XYZ");
      script.runLine("positions C | XYZ -65535 collateral=393210");
      script.runLine("bust C order-0 1 1 sell XYZ");
      script.runLine("bust C order-1 1 1 sell XYZ");
      script.runLine("positions C | XYZ -65535 collateral=393210, XYZ 2");
    }
  }

  private static TradingScript createCashAccount() throws IOException {
    TradingScript script = new TradingScript();
    script.runLine("open_account C cash");
    script.runLine("deposit C 1000000");
    script.runLine("instrument XYZ 26 shortable=1 multiplier=3");
    return script;
  }

  /** The fill may be partial or exceed its order, and is late if the order was rejected. */
  private static Undo applyFill(TradingScript script, String orderId, SplittableRandom random) {
    script.runLine("mass_cancel C");
    String holdings = describeHoldings(script);
    String side = SIDES.get(random.nextInt(SIDES.size()));
    String quantity = drawQuantity(random);
    script.runStep("order C %s %s %s XYZ 25".formatted(orderId, side, quantity));
    String values =
        "C %s %s %s %s XYZ"
            .formatted(
                orderId,
                random.nextBoolean() ? quantity : drawQuantity(random),
                Prices.format(Prices.fromMillionths(random.nextLong(1, 60_000_000))),
                side);
    assertThat(script.runStep("fill " + values)).isIn("ok", "overfill", "late_fill");
    return new Undo("bust " + values, holdings);
  }

  private static String drawQuantity(SplittableRandom random) {
    return Quantities.format(
        random.nextBoolean()
            ? random.nextLong(1, 100)
            : Quantities.fromMillionths(random.nextLong(1, 100_000_000)));
  }

  private static String describeHoldings(TradingScript script) {
    return script.runStep("account C") + "; " + script.runStep("positions C");
  }
}
