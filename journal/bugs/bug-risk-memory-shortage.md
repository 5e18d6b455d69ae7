# Risk replicas ran out of memory at every start

**Found by** a review of the journal and the code (a model).

**How it showed.** With 3,500,000 open orders and `-Xmx230m`, all three risk replicas of `5851d0f4` exited with 137. On the same data, the fixed build stayed up and stated a need of 247 MiB,
and served with the default heap. Each ran once.

**Cause.** A lowered limit evicts nothing, and a load allocated whatever its snapshot held. So a replica with less memory than the existing orders
take crashed in a loop: after a restart on a smaller machine, on a small spare, or after an upgrade from a release without the limit.

**Fix.** The tables count their memory against the replica's share. A load checks each table's size before it allocates, and every batch checks again.
Beyond the share, the replica stays up without a state, says what it needs in its log and in `status`, and tries again every 5 s.

| Question | Choice | Rejected |
|---|---|---|
| What must fit | The rows and their index, 74 bytes per order. If the copies for a snapshot do not fit too, the replica waits for that snapshot | The budget's 161 bytes: a spare with 75% of the memory could not load a full partition |
| Exit or wait | Wait, so that its report lowers the limit, and it rejoins after the close | An exit, which the supervisor would repeat |

The first version sized a table by the largest file of its chain, and the replica had not rejoined 30 s after the close. A load now skips the segments that the newest file no longer has.

The budget also lacked the two days of an upgrade (112 MiB per order replica), and the ranges of order IDs (18). They now come out of the index's share, down to its minimum.
Adding them to a machine's minimum was undone, because existing clusters of 12 nodes with 4 GiB no longer started. Taking them from the whole surplus lowered the documented limits of open orders.

**What remains.** Below about 6 GiB for 12 nodes, or 2.1 GiB for 4, that share cannot cover them. By calculation an upgraded cluster whose structures are all full then exceeds its budget,
by up to 130 MiB per order replica. `budgetsAddUpWithAFullHistoryAtTheMinimum` is expected to fail.

The budget can also be exceeded without an upgrade. Twelve nodes ran twice under an enforced limit, with `open-orders` traffic and a killed row. Every checked answer was right.

| Limit | Load | Result |
|---|---|---|
| 4,367 MiB | 100,000/s for 75 s | A peak of 2,835 MiB |
| 3,814 MiB | 120,000/s for 110 s, with two closes and paused rows, at a load average near 120 | The kernel killed one order replica, which rejoined |

Two later runs sampled each node's anonymous memory and committed heap. The nodes were told of 3,814 MiB, but no limit was enforced. The load was 120,000/s for 88 s,
with one close, each row paused for 10 s, and a load average of 42 to 92. Every checked answer was right. Kernel, socket and dirty memory, and the supervisor, were not measured.

| Peak, MiB | Budget | Unchanged | Attempt: replicas collect after 48 MiB of growth |
|---|---|---|---|
| A sequencer's heap | 64 | 240 to 274 | 260 to 338 |
| An order replica's heap | 64, or 128 with a backlog | 172 to 370 | 184 to 252 |
| A risk replica's heap | 128, or 192 | 158 to 286 | 168 to 262 |
| A reply replica's heap | 64, or 128 | 106 to 126 | 128 to 134 |
| All nodes, with indexes under two thirds full | 3,432 | 3,131 | 3,209 |

The memory outside the heaps was within the budget. So the budget lacks ZGC's garbage and partly used pages, and full indexes would exceed it by calculation.
The attempt did not lower the total, and was undone. Budgeting those heaps would raise the minimum to about 6 GiB, so that existing clusters would no longer start.
`budgetsAddUpWithTheSequencersPeakHeapsAtTheMinimum` is expected to fail.

**Cost.** An order replica indexes about 50,000,000 fewer IDs in memory. Replicas whose state exceeds their share now refuse it, even if it would have fitted into memory
that other nodes happen not to use. No spare takes such a slot by itself, because its node is not silent. While two lack memory, the leader keeps rewinding, and a replica that overflows in the replay states only its need so far.

**Tests.** `MemoryLimitTest.replicaThatIsTooSmallSaysSoAndRejoinsAfterTheClose`, `TableSetTest` and `MemoryBudgetTest`.

## The minimum now covers the peaks

`benchmarks/run-memory-limit 3814` tells 12 nodes of that memory, and samples what the kernel cannot evict, through pauses, a restart, an end of day and overload. No limit was enforced. In one run, the peaks were
206 to 232 MiB per sequencer, against a budget of 144, 373 to 388 per order replica with one large table, 213 to 227 per risk replica, 102 to 113 per reply replica, and 61 for the supervisor. Their sum
peaked at 2,749 MiB, and full indexes and windows would add about 900, against the 3,432 that were budgeted.

The budget now has 64 MiB more per process, and 128 per sequencer. So 12 nodes need 4,952 MiB, and 4 need 1,840. A machine with the old minimum still starts, with a warning, because an upgrade must not stop it.
Four nodes on 4 GiB hold 2,600,000 open orders instead of 3,400,000. `MemoryBudgetTest` adds those peaks to full structures.
