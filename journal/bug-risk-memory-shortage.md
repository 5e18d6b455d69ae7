# Risk replicas ran out of memory at every start

**Found by** a review of the journal and the code (a model).

**Cause.** A lowered limit evicts nothing, and a load allocated whatever its snapshot held. So a replica with less memory than the existing orders
take crashed in a loop: after a restart on a smaller machine, on a small spare, or after an upgrade from a release without the limit.

**Fix.** The tables count their memory against the replica's share. A load checks each table's size before it allocates, and every batch checks again.
Beyond the share, the replica stays up without a state, says what it needs in its log and in `status`, and tries again every 5 s.

| Question | Choice | Rejected |
|---|---|---|
| What must fit | The rows and their index, 74 bytes per order. If the copies for a snapshot do not fit too, the replica waits for that snapshot | The budget's 161 bytes: a spare with 75% of the memory could not load a full partition |
| Exit or wait | Wait, so that its report lowers the limit, and it rejoins after the close | An exit, which the supervisor would repeat |

The first version sized a table by the largest file of its chain, and the replica had not rejoined 30 s after the close. A load now skips the segments that the newest file no longer has.

The budget also lacked the two days of an upgrade (112 MiB per order replica). It now has them, the ranges of order IDs (18) and the fill history (36 per risk replica).
Adding them to the minimum raised that of 12 nodes from 3,814 to 4,367 MiB, so existing clusters with 4 GiB would not have started. They now come first out of the surplus.

**What remains.** Below 4,367 MiB for 12 nodes, or 1,598 for 4, they are not fully reserved. By calculation an upgraded cluster whose structures are all full then exceeds its budget,
at the minimum by 166 MiB per row of nodes. `budgetsAddUpWithAFullHistoryAtTheMinimum` is expected to fail.

**Cost.** A small machine holds about 650,000 fewer open orders. Replicas whose state exceeds their share now refuse it, even if it would have fitted into memory
that other nodes happen not to use. No spare takes such a slot by itself, because its node is not silent.

**Tests.** `MemoryLimitTest.replicaThatIsTooSmallSaysSoAndRejoinsAfterTheClose`, `TableSetTest` and `MemoryBudgetTest`.
