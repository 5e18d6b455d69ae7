# `chaos` exited with 0 after a broken time bound

**Found by** a review of the manual (a model).

**Cause.** The help promised exit code 0 only if every promise was kept, but a scenario failed on time only after 60 s.

**Fix.** Each scenario has the delay limit that the independent check applies to its kind of fault. No request may be
refused while each group has a majority, and refusals must otherwise begin within 1 s. The command runs all scenarios,
lists the violations, keeps the logs, and exits with 1.

**Cost.** It also fails on a machine that is too small for `--rate`, which it cannot tell from a slow failover. For that
reason `FaultScenarioTest`, which must pass on two busy cores, still checks only the answers and the recovery.

**Test.** `ChaosCommandTest` pauses all risk replicas for 200 ms in the scenario without a fault. Its first version selected no
process, and passed only because a busy machine delayed the requests.
