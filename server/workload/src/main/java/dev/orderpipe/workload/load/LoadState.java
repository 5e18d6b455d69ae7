package dev.orderpipe.workload.load;

import dev.orderpipe.workload.generator.ArrivalSchedule;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.History;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * What the senders and the checker of one run share. Thread-safe.
 *
 * @param tradingDays by repeatable index, the day of an ID's first attempt, or 0 before it
 */
record LoadState(
    Workload workload, ArrivalSchedule schedule, History history, AtomicIntegerArray tradingDays) {

  static LoadState create(LoadPlan plan, Range gateways, Range accounts) {
    ArrivalSchedule schedule = plan.createSchedule();
    Workload workload = new Workload(plan.seed(), plan.traffic(), gateways, accounts);
    return new LoadState(
        workload,
        schedule,
        plan.createHistory(),
        new AtomicIntegerArray(workload.getRepeatableCount(schedule.getRequestCount())));
  }

  /** Returns the day for every attempt of an ID, which is {@code currentDay} on the first call. */
  int fixTradingDay(int repeatableIndex, int currentDay) {
    // Even before any day is known, all attempts must agree on one.
    tradingDays.compareAndSet(repeatableIndex, 0, Math.max(1, currentDay));
    return tradingDays.get(repeatableIndex);
  }
}
