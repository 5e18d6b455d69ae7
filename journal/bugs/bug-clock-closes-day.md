# A wrong clock closed the day

Found by a review of the journal and the code (a model). There were three cases.

| Case | Cause | Fix |
|---|---|---|
| A single machine's clock steps forward | Its three sequencers always agree | The leader logs each step, and closes only when the clock has reached the close both with and without them |
| All clocks fall back, the leader changes, and the clocks recover | Only the old leader knew the day's original start | `ClosePlan` holds it in the log |
| A restarted leader with a wrong clock stamps wrong audit times for 3 s | It used its own clock until its peers' time had lasted that long | It stamps the peers' time at once. A close still waits |

Ignoring the steps of a single clock was rejected: after a true correction, the audit's times would stay wrong. Skipping
only a close that a step crosses was rejected too, because a step of five hours in the morning still closes five hours
early.

**What remains.** A single machine that is stopped at 10:00, and starts with a clock that says 18:00, has the same
disks and inputs as one that was down for eight hours, after which the day must close. No node can tell the two apart.

**Cost.** On a single machine, a true correction forwards delays that day's close by its length, if
the result is less than 48 hours away. So did a suspension, until the boot time came from `CLOCK_BOOTTIME`. That has only a unit
test, and other systems than Linux still count a suspension as a step.

**A regression of the fix.** A step that was undone while the cluster was stopped still delayed the close, as an
independent tester (a model) showed. The plan now holds the machine's boot time by its clock. A leader that computes another
one, but has seen no step, discards the steps: the clock was set, or the machine rebooted, unobserved.

Another tester (a model) then stepped the clock while no view could start, and the next leader took that step for a
logged one. Steps are now computed from the logged boot time. One that the next leader's process did not see, because
it started later, still counts as a downtime. The kernel's boot ID would reveal that step, but would also make one of a
hypervisor's pause while the cluster is stopped, and so delay the close. One clock cannot tell those two apart.

A third tester (a model) showed the reverse: after a reboot, a small step before the first view made the whole change of
the boot time count. That change now counts only if the process has seen the logged boot time, and otherwise only the
steps that it has seen do. At first, steps below 1 s that added up were taken for a reboot, as a fourth tester (a model) read.

**Tests.** In `TradingDayPolicyTest`: the `sharedClock` tests, the `closesOnTime` tests,
`laterLeaderRestoresTheDayAfterAllClocksWereBehind`
and `restartedLeaderStampsTheTimeOfItsPeersAtOnce`.
