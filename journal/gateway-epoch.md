# One process with a gateway ID always survives

**Problem.** Each partition arbitrated on its own between two processes with one gateway ID. `OpenGuard` reconciled them with five timers, a lease
per partition and a set of predecessors. It had eight bugs, and in [one remaining history](bugs/bug-fenced-gateway-fences-survivor.md) both processes exited.
The cause was one rule: a lower-ranked process could replace a higher one that was silent.

**Design.** A process fixes one pair `(epoch, nonce)` before its first session opens, and replaces only lower pairs. So nobody fences the highest.
The cluster stores the epoch with the session and reports it. It compares nothing: the compare-and-set on the session number already
guarantees that the holder is the one which the process has seen.

| Choice of the epoch | Assessment, by counterexample |
|---|---|
| The highest seen, plus 1 | A process that hung before its first status fences its replacement. A dead holder in a partition that was down can outrank the new process |
| The time of the start | A replacement on a machine whose clock is behind loses to its dead predecessor, at every restart |
| **The time of the start, raised above each session that was open at the start** | Chosen. It waits for every leader's status, but at most 250 ms after the first |
| Both in the existing 64-bit nonce | 21 random bits would remain. Two processes with one nonce would share a session |

A process without `takeOver` has epoch 0, so a tool never outranks a gateway. It still replaces only a holder that has exited.

**Cost.** A process that connects only after its successor was killed is fenced, as it would have been without the delay. If its successor's clock
is behind by more than the time between their starts, it fences the successor. Both need a process that hangs before its first status.

**Test.** `HolderCheckTest.exactlyOneProcessSurvives` runs 30 random histories of four processes with wrong clocks, pauses and two partitions.
