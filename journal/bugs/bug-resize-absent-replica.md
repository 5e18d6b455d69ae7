# A resize added no funded accounts while a risk replica was down

**Found by** a review of the journal and the code (a model).

**Symptom.** A leader that had no report of one risk replica kept the old limit of funded accounts after a `resize`. Once the 100,000 spare rows were used,
first deposits got the final decision `too_many_accounts`, until that replica or its replacement reported.

**Cause.** [Fitting the smallest replica](bug-smallest-risk-replica.md) froze each limit, although only their total memory must not rise.

**Fix.** The leader divides the memory of the logged limits anew.

That left nothing to divide under a low `max_open_orders`. So the memory that the ceiling leaves now goes to accounts in advance, up to half of the smallest replica's.
A new field for the capacity would have needed a new log record.

**Cost.** Under a ceiling of open orders that is below the memory's, new accounts can take up to half of that ceiling until all three report. Accounts beyond the logged limits
still wait for the report, because nothing proves that they fit.

**Tests.** `OpenOrderLimitPolicyTest.addsTheAccountsOfAResizeWithoutAReportOfEveryReplica`, and its variant under a low ceiling.
