# The checkers trusted the cluster in four cases

**Found by** a review of the journal and the code (a model). Each had been added to let a right answer pass, and let wrong ones pass too.

| What passed | Now | Test |
|---|---|---|
| After one resubmission got `day_expired`, `RetryChecker` accepted any `id_conflict` or duplicate `day_closed` of that ID | A lost attempt explains one day after its assumed one, and only with its own values | `RetryCheckerTest` |
| `PartitionModel` accepted `ok` and `late_fill` for an order ID from before the previous day | It demands `late_fill`. For an ID without an earlier use it demands `ok`, unless a day can be [forgotten](bug-dropped-days.md), and then `late_fill` from the first one on | `PartitionModelTest` |
| Any limit of open orders from 200,000 on | The simulator knows the memory, and demands the exact limit. `bench` does not, so it counts each rejection at such a limit as unchecked | `CorruptedHistoryTest` |
| An order's status without quantities, over FIX or HTTP | Only where the manual says that they are not stored | `test_check_interfaces.py` |

`RetryChecker` now also demands that no undated order or cancel of an earlier day is executed again while the archive takes them. The half of a session's credit
that ends a round had lost its test, which is now in `BatchingTest`.

**Cost.** None.
