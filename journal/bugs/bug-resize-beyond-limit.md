# The library resized a cluster beyond 10^9 accounts

**Found by** an independent tester (a model). `setResize(5_000_000_000L, ...)` was accepted, and a deposit into the last account was `unknown_account`.

**Cause.** Only the `resize` command had the range check.

**Fix.** `Request.setResize` checks accounts, gateways and open orders against the limits of the configuration, which now share their constants.
`RecordValidator` is unchanged, because an old log may have such a record with an acknowledged acceptance, and only the library encodes one.

**Cost.** None. **Test.** `RequestTest.resizeHasTheLimitsOfTheConfiguration`.
