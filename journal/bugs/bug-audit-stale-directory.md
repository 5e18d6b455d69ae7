# A stale sequencer directory made `audit --to` fail

**Found by** a review of the code (a model), as a lead. A unit test reproduced it.

**Cause.** After a restore, each machine keeps old copies of the other sequencers' directories. Once the retention had opened a gap after them, their rows were unproved.
`audit` omitted them only without any range, so `audit --to`, which reconciles `accounts`, exited with 1.

**Fix.** Every range without a start omits them if both days follow the gap.

**Cost.** Those rows need `--from`, `--trading-day` or `--include-unproved`.

**Test.** `ArchivedHistoryTest.omitsAStaleDirectoryFromARangeWithoutAStart`.
