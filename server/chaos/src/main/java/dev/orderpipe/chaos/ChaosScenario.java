package dev.orderpipe.chaos;

import dev.orderpipe.workload.generator.TrafficProfile;
import java.io.IOException;

/** One fault, its repair, and what the cluster must do in between. */
public final class ChaosScenario {
  /** Starts with a healthy cluster under load, and leaves no fault in effect. */
  interface Script {
    void execute(ScenarioContext context) throws IOException;
  }

  private final String name;
  private final TimeBound timeBound;
  private final TrafficProfile traffic;
  private final Script script;

  ChaosScenario(String name, Script script) {
    this(name, TimeBound.FAILOVER, script);
  }

  ChaosScenario(String name, TimeBound timeBound, Script script) {
    this(name, timeBound, TrafficProfile.STANDARD, script);
  }

  ChaosScenario(String name, TimeBound timeBound, TrafficProfile traffic, Script script) {
    this.name = name;
    this.timeBound = timeBound;
    this.traffic = traffic;
    this.script = script;
  }

  public String getName() {
    return name;
  }

  TimeBound getTimeBound() {
    return timeBound;
  }

  TrafficProfile getTraffic() {
    return traffic;
  }

  Script getScript() {
    return script;
  }

  @Override
  public String toString() {
    return name;
  }
}
