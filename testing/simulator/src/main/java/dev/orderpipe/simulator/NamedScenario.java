package dev.orderpipe.simulator;

import dev.orderpipe.simulator.cluster.Draws;
import java.util.List;
import java.util.random.RandomGenerator;

/** The scenarios that {@code --scenario} can select. */
enum NamedScenario {
  BROKER,
  CLOCKS,
  DATE_CHANGES,
  FIX,
  KEYS,
  BROKEN_CHAINS,
  LOSSY_HANDOVER,
  LOST_SPECULATION,
  SLOW_MACHINE,
  SLOW_SPARE,
  SPLIT,
  SWITCHOVER,
  UPGRADE;

  Scenario createScenario(RandomGenerator random) {
    return switch (this) {
      case BROKER -> new BrokerScenario();
      case CLOCKS -> new ClockScenario();
      case DATE_CHANGES -> new DateChangeScenario();
      case KEYS ->
          new KeyScenario(
              /* hasFaults= */ random.nextInt(8) != 0, /* hasStandby= */ random.nextInt(3) == 0);
      case FIX -> new FixScenario();
      case SLOW_MACHINE ->
          new SlowMachineScenario(
              Draws.drawElement(random, List.of(SlowMachineScenario.Kind.values())));
      case UPGRADE ->
          new UpgradeScenario(Draws.drawElement(random, List.of(UpgradeScenario.Fault.values())));
      case SWITCHOVER -> new SwitchoverScenario(/* hasFaults= */ random.nextInt(8) != 0);
      case SPLIT ->
          new SplitScenario(
              /* hasFaults= */ random.nextInt(8) != 0, /* hasStandby= */ random.nextInt(3) == 0);
      case SLOW_SPARE -> new SlowSpareScenario();
      case LOST_SPECULATION ->
          new LostSpeculationScenario(
              Draws.drawElement(random, List.of(LostSpeculationScenario.Kind.values())));
      case LOSSY_HANDOVER -> new LossyHandoverScenario();
      case BROKEN_CHAINS -> new BrokenChainsScenario();
    };
  }
}
