# A result handler that threw stalled its session

**Found by** a review of the journal and the code (a model).

**Symptom.** After one exception from the handler of a `Gateway`, a caller that went on polling did not get exactly one result for each other request.

**Cause.** The exception left the window in the middle of a run of replies. A run is confirmed only from its start.

**Fix.** The first exception is held, and rethrown at the end of `doWork` or `close`.

**The first fix was incomplete,** which an independent tester (a model) showed: closing a connection rethrew after its first gateway, so the others got no results. It now closes all first.

**Cost.** None. **Test.** `GatewayOutcomeTest.aHandlerThatThrowsStillGetsEveryResultOnce`.
