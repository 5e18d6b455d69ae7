# FIX refusals waited for the timeout of earlier requests

**Found by:** An independent tester (a model).

**Symptom:** In an outage with one order in flight, a later order got its refusal after 27 s.

**Cause:** All reports of a partition left in the order of arrival. A session with 16,384 unanswered requests also
stopped reading.

**Fix:** A report without a decision leaves at once. While the cluster is unavailable, a full session reads on and
refuses.

**Cost:** A pending report can overtake earlier reports.

**Test:** `FixRequestTest.aRefusalDoesNotWaitForARequestInFlight` and `aFullPartitionRefusesDuringAnOutage`.
