# The gateway rejected orders that the cluster had accepted

**Found by:** An independent tester (a model).

**Symptom:** After its account was removed from the client, the resend of an open order got ExecType 8 and OrdStatus 8.
Reading found five more: a field that only another gateway ignores, a mass cancel without an account after the client
got a second one, a clock error for an order of an expired day, a clock error while today has the ID and yesterday the
request, and OrdStatus 8 for an invalid order while the cluster did not answer. Over HTTP, status 409 had the outcome
`rejected`, and the manual said that nothing was executed after any 4xx.

**Cause:** A rejection by the gateway was reported like the cluster's, although it depends on the gateway's files,
options and clock, which an earlier attempt need not have met.

**Fix:** Only an error that every gateway finds in the message itself is rejected at once. A missing permission gets a
BusinessMessageReject that states no decision. An unsupported field or a clock error is rejected only after a query has
shown the request to be new, and never for a marked resend, whose first attempt may still be in flight. Status 409 has
no outcome.

**Not chosen:** Treating only marked resends in this way: an unmarked resend is documented to get its decision too.
Comparing the content of a message with an unsupported field, and returning an equal request's decision, was built
first. The fuzzer's rule that such content is never submitted failed, and it was right: an order with a stop price would
have been reported as New.

**Cost:** A new order for a forbidden account gets a BusinessMessageReject instead of ExecType 8. During an outage, an
unsupported field gets a pending report.

**Test:** `FixLogonTest.appliesChangesOfTheClientFileToAnOpenSession`,
`FixRequestTest.aFieldThatAnotherGatewayMayIgnoreDoesNotRejectAResend` and its neighbours, the clock errors of
`FixTradingDayTest`, and `HttpTradingDayTest`.
