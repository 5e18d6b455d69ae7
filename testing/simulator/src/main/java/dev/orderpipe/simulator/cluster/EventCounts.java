package dev.orderpipe.simulator.cluster;

import dev.orderpipe.io.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sums the counters of all processes of a run, which shows the rare branches that it reached. */
public final class EventCounts {
  private final Metrics simulatorMetrics = new Metrics();
  private final List<Metrics> sources = new ArrayList<>(List.of(simulatorMetrics));

  public void countEvent(String name) {
    simulatorMetrics.register(name).incrementAndGet();
  }

  public SortedMap<String, Long> getTotals() {
    SortedMap<String, Long> totals = new TreeMap<>();
    for (Metrics source : sources) {
      source.getValues().forEach((name, value) -> totals.merge(name, value, Long::sum));
    }
    totals.keySet().removeIf(name -> !name.endsWith("_total"));
    return totals;
  }

  void addSource(Metrics source) {
    sources.add(source);
  }
}
