package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.session.ClientClock;
import java.util.Arrays;

/**
 * Proves without a clock that a session's message was sent after a trading day began: it follows a
 * Logon that was confirmed on that day, or the answer to a TestRequest of that day.
 */
final class SendDayTracker {
  private final Pipeline pipeline;
  private final ClientClock clientClock;

  // By partition: the latest known day, and its first TestRequest, or 0 for the day of the Logon.
  private final int[] days;
  private final long[] firstProbeNumbers;

  SendDayTracker(Pipeline pipeline, ClientClock clientClock) {
    this.pipeline = pipeline;
    this.clientClock = clientClock;
    days = new int[pipeline.getPartitionCount()];
    firstProbeNumbers = new long[days.length];
    Arrays.setAll(days, this::getCurrentDay);
  }

  /**
   * Returns the current day of {@code partition} if every unread message was sent after its start.
   * Otherwise it returns 0, and sends a TestRequest unless one is unanswered.
   */
  int pollSendDay(int partition) {
    int day = getCurrentDay(partition);
    if (day != days[partition]) {
      days[partition] = day;
      firstProbeNumbers[partition] = clientClock.getNextProbeNumber();
    }
    return clientClock.pollProbe(firstProbeNumbers[partition]) ? day : 0;
  }

  private int getCurrentDay(int partition) {
    TradingCalendar calendar = pipeline.getCalendar(partition);
    return calendar == null ? 0 : calendar.currentDay();
  }
}
