# A broker's state in one partition

## Problem

One partition on three 8-core machines should hold 50,000,000 accounts, 100,000,000 positions and 20,000,000 open orders, at 2,000,000 requests/s with a p99 of 3 ms.
The load of that state should take 2 minutes, and the rejoin of an empty machine 60 s. [The tables](off-heap-tables.md) were rebuilt for it.
**The state fits, but the rate, the p99, the load time and the rejoin time are all missed.**

## Method

`benchmarks/run-large-state 3 8 ACCOUNTS` loads the state through the client library, in an order unrelated to the rows', and requires every request to be accepted.
The checked traffic then uses a fiftieth of the accounts, scattered among the rows, because the checker's model of all of them does not fit beside three replicas.
So the other accounts are checked only by their acceptance, the gauges and the replicas' digests. All machines share one disk.

## What was wrong

| Finding | Change | Effect by itself |
|---|---|---|
| A replica chose its checkpoint, loaded it for 11 s, and replayed that time for 12 s. At full size the backlog would leave the rings | It preloads, and after a long preload fetches a newer checkpoint, of which it reads only the new files | Catching up takes 0 to 2 s |
| A checkpoint during the load took 23 s, and the replicas skipped four. The disk wrote 466 MB/s | Appended rows get no stripes | Not timed alone |
| A preload of 5.9 GB took 26 s | Received files are read from the page cache | Not timed alone |
| The log's writes stalled for 128 ms after a checkpoint. The deleter freed 13 MB/s, and the rest of a file at once after 8 s | Its steps follow its backlog | The longest write beside the deletion of 700 MB: 82, 58, 73 ms before, and 14, 9, 8 ms after, in turn |

## Every run

No checked answer was wrong. The first and third ran on 3 x 4 cores of a Xeon VM whose other 16 cores had a load of 25 to 80, and the others on 3 x 8 cores of a quiet EPYC VM whose vCPUs waited 58 and 39 s.

| Accounts | Build | Load | Traffic | Empty rejoin at 400,000/s: order, risk |
|--:|---|--:|---|---|
| 10,000,000 | Off the heap | 33 s | Brokerage at 800,000/s: 2% refused | 25, 40 s |
| 40,000,000 | Also the parallel load and the later checkpoint | 172 s | Brokerage at 2,000,000/s: 605,000/s served | 53, 84 s; p99 79 ms |
| 10,000,000 | Also the second and third change | 31 s | Standard at 600,000/s: p99 131 ms, from the deleter | 15, 20 s |
| **50,000,000** | Also the deleter's steps | 187 s | Standard at 2,000,000/s: 1,053,000/s served. Brokerage at 800,000/s: 2% refused | 47, 105 s; 1.5% refused |

The last run ended with 99,964,774 positions and 20,352,630 open orders. Its samples of a checkpoint's time on the polling thread were 62 to 96 us. Under traffic a risk snapshot took
0.46 to 0.49 s and a tenth of a core, and during the load 14 s. Before the rejoin's copy began, brokerage traffic at 400,000/s had a p99 of 2.0 to 2.2 ms in three seconds.

## Where the time goes

From that one run. A machine stored 18 GB after the load, and 26 GB at the end, **which nearly filled the 80 GB disk of all three.** In both large runs the disk wrote at most 466 MB/s. The limits assume that rate for reads and writes together, which was not measured apart.

| Phase | Took | Limit | How the limit was counted | What stands in the way |
|---|--:|--:|---|---|
| Load of 214,000,000 requests | 187 s: accounts 28, balances 31, positions 101, orders 27 | About 150 s on one disk; 50 s on three | An estimated 110 bytes of log, audit record, index and one snapshot per request and machine | The disk, and snapshots that repeat each changed account. The threads' times were not recorded |
| Standard traffic | 1,053,000/s | 1,400,000/s | The disk's rate at those bytes per request | The disk wrote 444 MB/s, and the log's writes took 5 to 136 ms in every second. The risk thread was 77% busy, spinning included |
| Brokerage traffic | 785,000/s | | | The risk thread was saturated, at 1.3 us per request. 2,000,000/s needs 0.5, so a second thread or a split |
| Rejoin: the order replica's copy of 7 GB | 42 s | 70 s for both copies | Each byte is read and written on the one disk | The disk |
| Rejoin: the risk replica's copy of up to 9 GB | 72 s | The same | | The disk. The chain is about twice the state |
| Rejoin: preload | 27 s | 5 s | The decoding and the index's CPU time on four cores | Not traced. It starts only after the copy. The page cache may not have held the files |
| Rejoin: two further rounds, and catching up | 5 s | | | |

The risk replica was last, because its copy is the largest and only it has a long load. The sequencer and the reply replica were active after 4 s.

**Not traced:** for 23 s of the rejoin, the p99 was about 1 s and requests were refused. The smaller run had no refusal, so the nearly full disk or the machine's memory are the suspects.

## Without a disk

`TMPDIR=/dev/shm RUNS=standard:1500000 benchmarks/run-large-state 3 4 10000000` ran once on the Xeon, with every answer checked. **The disk is not the only limit.**

| Phase | Result | What stands in the way | At 50,000,000 accounts, by proportion |
|---|--:|---|--:|
| Load | 37 s, or 1,170,000/s; 33 s in the run with a disk | The partition's rate, in the next row | 183 s |
| Standard traffic at 1,500,000/s | 1,260,000/s served | The order thread was 90 to 97% busy, and the risk thread 76%. A small state has about the same limit on these servers | |
| Empty rejoin at 400,000/s | 20 s. Nothing was refused, and the slowest request took 15 ms | The machine used 3.7 of its 4 cores during the copy. In 30 s it spent 11 s of CPU time for the copies, 7 s for the audit record, and 17 s for the compilers. The preload took 8 s | About 80 s |

So 120 s for the load needs 1,800,000/s. The refusals of the large rejoin did not recur, which points to the shared disk without proving it.
A replica also copies at most 256 MB/s, which 5,000,000 accounts reached on tmpfs. For 9 GB that is 35 s, and the preload of 27 s follows it. The limit stays, because a higher one would
lengthen the log's writes in every rejoin on a shared disk.

## Next steps

1. Measure with a disk per machine.
2. Decode each file when it arrives, which hides the preload behind the copy.
3. Write stripes of twice the changes, so that a chain has 1.25 to 1.5 times the state.
