package dev.orderpipe.simulator.trading;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A run throws at the first difference. {@code scripts/simulate SEED --stages} traces a seed. */
class DifferentialRunTest {
  private static final int SEED_COUNT = 32;

  @Test
  void stagesDecideLikeTheModelAndReachEveryRule() throws IOException {
    Set<String> counterNames = new HashSet<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      counterNames.addAll(new DifferentialRun(new Simulation(seed), seed).execute().keySet());
    }

    for (RecordType type : RecordType.values()) {
      if (type.isDecidedRequest()) {
        String suffix = "_" + type.name().toLowerCase(Locale.ROOT) + "_ok";
        assertThat(counterNames)
            .as("RequestDraws generates %s", type)
            .containsAnyOf("cash" + suffix, "credit" + suffix);
      }
    }
    Set<Reason> unreachedReasons = EnumSet.allOf(Reason.class);
    unreachedReasons.removeIf(
        reason ->
            !reason.outcome().isDecision()
                || counterNames.contains("simulator_" + reason + "_replies_total"));
    assertThat(unreachedReasons)
        .isSubsetOf(
            Reason.MALFORMED,
            Reason.NOT_PERMITTED,
            Reason.GATEWAY_REJECTED,
            Reason.POSSIBLE_DUPLICATE);
  }
}
