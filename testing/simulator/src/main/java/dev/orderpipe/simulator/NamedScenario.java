package dev.orderpipe.simulator;

/** The scenarios that run only on request. */
enum NamedScenario {
  CLOCKS,
  BROKEN_CHAINS;

  Scenario createScenario() {
    return switch (this) {
      case CLOCKS -> new ClockScenario();
      case BROKEN_CHAINS -> new BrokenChainsScenario();
    };
  }
}
