package dev.orderpipe.workload.load;

import dev.orderpipe.workload.generator.ArrivalSchedule;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.History;

/** What the senders and the checker of one run share. Thread-safe. */
record LoadState(Workload workload, ArrivalSchedule schedule, History history, RequestDays days) {
  static LoadState create(LoadPlan plan, Range gateways, Range accounts) {
    ArrivalSchedule schedule = plan.createSchedule();
    Workload workload = new Workload(plan.seed(), plan.traffic(), gateways, accounts);
    return new LoadState(
        workload,
        schedule,
        plan.createHistory(),
        new RequestDays(workload, schedule.getRequestCount()));
  }
}
