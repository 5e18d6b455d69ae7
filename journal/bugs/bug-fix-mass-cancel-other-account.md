# A resent FIX mass cancel was executed on another account

**Found by:** An independent tester (a model).

**Symptom:** A client's only account changed between a mass cancel without Account and its resend. The resend cancelled
the orders of the new account.

**Cause:** The account came from the client's current file, and a request's identity includes its account.

**Fix:** With a resend flag and no Account, a mass cancel only repeats a recorded decision. Otherwise it gets a
BusinessMessageReject, also in place of `day_closed` or `id_conflict`. Without a flag it cannot be told from a new one.

**Not chosen:** Executing it if the file is older than the request. Another gateway's copy may have changed later.

**Cost:** A lost mass cancel without Account must be sent as a new request, or with its Account.

**Test:** `FixTradingDayTest.aResentMassCancelWithoutAnAccountOnlyRepeatsItsDecision`.
