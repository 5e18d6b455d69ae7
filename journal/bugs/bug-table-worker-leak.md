# A failed load of the risk tables leaked two workers

**Found by** a review of the code (a model). It was reproduced only in a unit test.

**Cause.** Nothing closed a `TableSet` whose load had failed. Its workers had no threads yet, but the polling thread kept checking them in every cycle.
A replica that lacks memory tries again every 5 s, and so leaked 1,440 per hour.

**Fix.** A failed load closes the workers. It has no cost.

**Test.** `TableSetTest.failedLoadClosesItsWorkers`.
