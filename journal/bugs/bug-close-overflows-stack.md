# Closing a client left futures incomplete

**Found by** an independent tester (a model).

**How it showed.** A program closed its client with 10,000 requests queued, each with an action that retried once. The
stack overflowed, and 1,702 futures never completed.

**Cause.** After the close, `submit` refused every queued request. That ran the next action, which called `submit`.

**Fix.** It refuses only its own request.

**Cost.** One more volatile read per request.

**Test.** `GatewayClientTest.closeCompletesEveryFutureWhoseDependentActionRetries`.
