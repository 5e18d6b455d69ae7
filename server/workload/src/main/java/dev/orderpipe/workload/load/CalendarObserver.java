package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.workload.check.ControlLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Derives each partition's {@link ControlLog} from the calendars that gateways receive. */
final class CalendarObserver {
  private static final int UNKNOWN_COUNT = -1;

  private static final class Partition {
    final ControlLog controls;
    long daySequence;
    int endOfDayCount = UNKNOWN_COUNT;

    Partition(ControlLog controls) {
      this.controls = controls;
    }
  }

  private final List<Partition> partitions = new ArrayList<>();
  private final List<ControlLog> controlLogs = new ArrayList<>();

  CalendarObserver(PartitionMap map) {
    updateMap(map);
  }

  /** Returns a view, which grows with {@link #updateMap}. */
  List<ControlLog> getControlLogs() {
    return Collections.unmodifiableList(controlLogs);
  }

  void updateMap(PartitionMap map) {
    while (partitions.size() < map.getPartitionCount()) {
      ControlLog controls =
          map.findOrigin(partitions.size())
              .map(split -> new ControlLog(controlLogs.get(split.parent()), split.forkSequence()))
              .orElseGet(ControlLog::new);
      controlLogs.add(controls);
      partitions.add(new Partition(controls));
    }
  }

  /** {@code gateway} may belong to another thread. */
  void observeCalendars(Gateway gateway) throws IOException {
    PartitionMap map = gateway.getPartitionMap();
    updateMap(map);
    for (int index = 0; index < map.getPartitionCount(); index++) {
      long sequence = gateway.getCalendarSequence(index);
      TradingCalendar calendar = gateway.getCalendar(index);
      // Until its first status, a child has the calendar of its parent.
      if (calendar != null && sequence >= map.getFirstSequence(index)) {
        observeCalendar(index, calendar, sequence);
      }
    }
  }

  /** {@code calendar} is current through {@code sequence}, and may be older than the last one. */
  private void observeCalendar(int index, TradingCalendar calendar, long sequence)
      throws IOException {
    Partition partition = partitions.get(index);
    boolean hasNewDay = calendar.getDaySequence() > partition.daySequence;
    boolean isDayFirst = calendar.getDaySequence() < calendar.getEndOfDaySequence();
    if (hasNewDay && isDayFirst) {
      partition.controls.addDayChange(calendar.getDaySequence(), calendar.getCurrentDay());
    }
    if (calendar.getEndOfDayCount() > partition.endOfDayCount) {
      if (partition.endOfDayCount != UNKNOWN_COUNT
          && calendar.getEndOfDayCount() > partition.endOfDayCount + 1) {
        throw new IOException(
            "orders expired twice between two observations, so the run cannot be checked");
      }
      partition.endOfDayCount = calendar.getEndOfDayCount();
      partition.controls.addEndOfDay(calendar.getEndOfDaySequence());
    }
    if (hasNewDay && !isDayFirst) {
      partition.controls.addDayChange(calendar.getDaySequence(), calendar.getCurrentDay());
    }
    partition.daySequence = Math.max(partition.daySequence, calendar.getDaySequence());
    partition.controls.advanceKnownSequence(sequence);
  }
}
