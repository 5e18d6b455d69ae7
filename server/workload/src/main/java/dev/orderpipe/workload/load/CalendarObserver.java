package dev.orderpipe.workload.load;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.workload.check.ControlLog;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Derives each partition's {@link ControlLog} from the calendars that gateways receive. */
final class CalendarObserver {
  private static final int UNKNOWN_COUNT = -1;

  private static final class Partition {
    final ControlLog controls = new ControlLog();
    long daySequence;
    int endOfDayCount = UNKNOWN_COUNT;
  }

  private final List<Partition> partitions;

  CalendarObserver(int partitionCount) {
    partitions = Stream.generate(Partition::new).limit(partitionCount).toList();
  }

  List<ControlLog> getControlLogs() {
    return partitions.stream().map(partition -> partition.controls).toList();
  }

  /** {@code gateway} may belong to another thread. */
  void observeCalendars(Gateway gateway) throws IOException {
    for (int index = 0; index < partitions.size(); index++) {
      long sequence = gateway.getCalendarSequence(index);
      TradingCalendar calendar = gateway.getCalendar(index);
      if (calendar != null) {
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
