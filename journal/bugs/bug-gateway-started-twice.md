# A gateway command that was started twice left no gateway

**Found by** an independent tester (a model).

**Symptom.** Two equal commands started 1 s apart. One fenced the other, and then failed with `Address already in use`.

**Cause.** A process checked its ports before the warm-up, but bound them only after it had opened its session.

**Fix.** It binds them before it sends anything to the cluster, so the process that lacks them fences nobody.

**Cost.** While a gateway connects to the cluster, a client's connection waits instead of being refused.

**Test.** `GatewayServerTest.aGatewayWhosePortIsInUseSendsNothingToTheCluster`.
