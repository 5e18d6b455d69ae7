# A backfill repeated another client's Canceled report

**Symptom.** A FIX client cancelled an order of a client that its gateway did not follow, and got Canceled from the answer. When the order's client first used
that gateway, the canceller got the same ExecID again, without PossResend(97). `GatewayTest` did this in every run, but its engine dropped reports that answered no request.

**Cause.** The backfill appends the new client's earlier events, and a client receives every event that ends its own request. Its record of sent reports had long dropped that one.

**Fix.** A backfilled event goes only to the clients that follow its order. `FixTestClient` now fails on a repeated ExecID without a flag.

**Test.** `OrderBookTest.aBackfillDoesNotRepeatTheCancelOfAnotherClientsOrder`.
