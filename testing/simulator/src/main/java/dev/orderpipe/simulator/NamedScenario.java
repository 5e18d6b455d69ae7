package dev.orderpipe.simulator;

/** The scenarios that run only on request. */
enum NamedScenario {
  CLOCKS;

  Scenario createScenario() {
    return switch (this) {
      case CLOCKS -> new ClockScenario();
    };
  }
}
