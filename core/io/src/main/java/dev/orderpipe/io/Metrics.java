package dev.orderpipe.io;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The named counters and gauges of one process. Thread-safe. Names follow the Prometheus
 * convention: snake case, the unit last, and {@code _total} after a counter.
 */
public final class Metrics {
  private final ConcurrentMap<String, AtomicLong> values = new ConcurrentHashMap<>();

  /** Returns the value called {@code name}, initially 0. Callers keep it in a field. */
  public AtomicLong register(String name) {
    return values.computeIfAbsent(name, _ -> new AtomicLong());
  }

  /** Returns the values of those {@code names} that are registered. */
  public SortedMap<String, Long> getValues(List<String> names) {
    SortedMap<String, Long> result = new TreeMap<>();
    for (String name : names) {
      AtomicLong value = values.get(name);
      if (value != null) {
        result.put(name, value.get());
      }
    }
    return result;
  }

  public SortedMap<String, Long> getValues() {
    SortedMap<String, Long> result = new TreeMap<>();
    values.forEach((name, value) -> result.put(name, value.get()));
    return result;
  }
}
