# A rejoin at peak load, with a late day's state

## Problem

A machine's return should take 5 s after a kill, and 15 s with empty disks, without a second whose p99 exceeds 3 ms. The state is 10,000,000 open orders
and 50,000,000 generated IDs, plus those of the traffic. **All three targets are missed.**

## Method

`LATE_DAY=DIR ID_COUNT=50000000 benchmarks/run-restart 3 4 'kill empty'` at 400,000 requests/s, every answer checked. The state takes 85 s to build, because
the IDs are generated once and linked. Times are seconds from `up`. All servers share one disk. Unless noted, the host was a Xeon VM whose other 16 cores ran
builds and tests at a load average of 20 to 100, so single runs differ by seconds, and its p99 is not the product's alone.

## Where the time goes

The first run, after a kill. The order replica was last. The machine's 4 cores were saturated for the first 10 s, and each thread waited for a core about
as long as it ran.

| Phase | Ends after: order, risk | CPU seconds in the first 9 s | Limit | How the limit was counted |
|---|---|--:|--:|---|
| `up`, the supervisor and four JVM starts | 1.8, 1.4 | 4.7 | 0.9 s | One JVM's 0.8 CPU seconds, on four cores at once |
| A new checkpoint | 2.3, 2.3 | | 0.5 s | The peers' snapshot |
| Transfer of 106 and 15 MB | 4.2, 2.7 | 0.5 | 0.4 s | 256 MiB/s |
| Load | 4.8, 6.6 | 0.5, and 2.9 for risk | 0.7 s | The risk stage's 2.9 CPU seconds on four cores; 0.9 of them are page faults |
| Compilation | Throughout | 9.4 | 0.9 s | C1's 3.0 CPU seconds, and the C2 code of the order stage's lookups |
| Receiving and catching up | 14.6, 9.9 | 12, of which 4 in the interpreter; 3 in writers | 1.6 s | A healthy machine's 2.2 cores, for a backlog of 3 s |
| **All** | **14.6** | **33** | **5.0 s** | The sum, because every phase needs the same four cores |

So 5 s is the limit itself on such a machine. Compilation and interpretation are 40% of the work. An AOT cache did not reduce them.

With empty disks the order replica copies 2.2 GB, the risk replica 0.5 and the sequencer 0.6 to 0.9. A received MB takes 2.6 to 4 ms of CPU time: the HMAC 0.6, the
content hash 0.4, and the rest copies and the page cache. That is 9 to 14 CPU seconds, and 10 s of a disk that writes 350 MB/s.

## Changes

| Change | Evidence | Effect by itself |
|---|---|---|
| An ejected replica gets one deferred copy, and only marks from the other machine | It subscribed to two immediate copies, and a dead one got two deferred ones | In the simulator, a machine that needs 50 us per datagram ends with 1 node ejected instead of 4. Not timed alone |
| The leader no longer spaces its rounds by 3 ms | That delayed every request | Not timed alone |
| The repair budget follows the stream's rate | An ejected replica's 16 MB/s was below the stream from 500,000 requests/s on, so such a repair could never end | `LinkRepairTest` |
| The audit record refills in ranges of 1.5 MB, without the pauses for subscribers | A sequencer with an empty disk needed 47 s for 0.8 GB | 15.3, 17.9 and 19.6 s |
| A loaded index builds its filter first, and large merges wait for the end of the catch-up | A load repeats up to 14 merges, and the filter waited for them. The order replica took 1.3 us per request | Its merger takes 0.6 to 1.4 CPU seconds in a rejoin, not 3.8 |
| A loaded table's index is built by buckets, on two threads | Each insertion missed the cache and the TLB | 0.55 to 0.68 s for 10,000,000 rows, not 0.95 to 1.13 |
| Checkpoints every 5 s | A cold start replayed 9,500,000 requests | Halves that by calculation |
| Preload the second newest checkpoint, and load none before the announcement | A cold start loaded a pending checkpoint and then the stable one: 14.6 s, and 1,874 MiB instead of 1,178 | Removes the second load |
| Received files are written back in steps of 256 KiB | Each of eight streams synced 4 MB at once | Not timed alone |
| A scratch checkpoint at the start | A process's first capture took 4.2 ms, and its second 1.1 to 1.6 | 0.08 to 0.21 ms in 28 of 34 later samples. The others took 0.5 to 6.3 ms on saturated machines |

## Every run

Seconds until the last of the four nodes was active, one figure per fault. The first row lacks the audit record's refill, which had not ended 22 s after the empty start. The builds also differ in others' changes,
and the risk rows became a fifth wider after the second row. **Old and new were not timed in turn,** and the hosts' noise exceeds most differences. No answer was wrong.

| Build | Requests/s | Killed | Empty disks | All killed: available | Refused beside two working machines |
|---|--:|---|--:|--:|---|
| Before | 400,000 | 14.6 | 16.3 | | None |
| One copy, repair budget, refill; the generated IDs failed to load | 400,000 | 9.0, 9.9 | 19.6 | | None |
| Deferred merges, without a filter | 900,000 | 27.3 | Over 28 | 19.7 | Throughout: overload |
| Filter first, but not for the first 64 runs | 400,000 | 19.2; 12.2 | 19.0; 16.7 | 9.3; 6.9 | None |
| Whole filter, on an EPYC VM whose vCPUs waited 115 and 127 s | 400,000 | 14.6, 15.5 | Over 19 | | None |
| | 671,000 | 20.8 | Over 25 | | 3,806,155, also before the fault |
| The same with 40,000,000 orders, on a quiet host | 400,000 | | | 12.2 | |
| Older preload; six streams at 384 MiB/s | 400,000 | 13.1, 13.7 | Over 17 | 9.2 | None |
| | 560,000 | 14.2 | 22.8 | | 778,643, while the shared disk stalled |

The seconds' p99 was typically 7 to 20 ms during a rejoin after a kill, and 10 to 160 ms during the copy to empty disks. Erasing those disks stalls the shared one for up to 0.9 s.

## The fixed fault schedule on `c2a8ddaa`

One run of `short-gaps.csv` with the [documented commands](../testing/verification/README.md#on-one-machine): 37,500,000 requests at 75,000/s, seed 1, `dedicated`, 4 cores per server.
It had 16 cores of the Xeon VM. Other work shared its disk, and the load average of its 32 cores was 22 to 36. **The host withheld 3% of the VM's CPU time** during the load, by `/proc/stat`.

**No answer was wrong, but the run failed.** The checker also compared 682 account samples and 13,228 digests.

| Violation | Measured | Limit |
|---|--:|--:|
| P6: the longest delay in `kill-replicas`. No request was undecided | 143 ms | 100 ms |
| P10: `risk-1`, `risk-2` and `risk-3` | 1,542, 1,542 and 1,577 MiB | 1,474 MiB |
| P10: `sequencer-3` | 465 MiB | 430 MiB |
| `run_schedule.py` exited with 1: the injection or repair of `old-disk` was late, so `faults.csv` is inaccurate for that fault | 9.0 s | 1.5 s |

Every other step was within 0.07 s of its time. P5 and P9 held, unlike in [the runs on overloaded cores](independent-check.md#after-the-rewrite-of-the-stages). The memory excess
recurred, so overload does not explain it. No violation was traced. No fault delayed a decided request by more than 182 ms, and only the six faults that expect refusals had any.

| Fault | All nodes active after, s |
|---|--:|
| `kill-replicas` | 3.9 |
| `kill-machine` | 5.9, 9.1 |
| `power-loss` | 5.9, 8.7 |
| `power-loss-all`; with an empty disk | 7.0; 13.3 |
| `kill-other-machines` | 7.7 |
| `empty-disk` | 10.4 |
| `old-disk`, from its scheduled end | 18.1 |
| All others | At most 2.7 |

## Failures and wrong guesses

- **Deferring merges first made it worse.** The filter still waited for them, so it was never built: a cold start replayed at 1.4 us per request. After that fix it still
  left out the first 64 runs until they were merged, and one rejoin took 19 s.
- **900,000 requests/s as 70% of the highest rate.** With this state and the broker's rules, that host decided only about 800,000/s. The rejoin still ended under that
  overload, after 27 s.
- **Six streams at 384 MiB/s** instead of four at 256 ended the copy after 12.4 s instead of 13.7, which is within the noise. At 560,000 requests/s the shared disk then stalled all
  logs for 60 to 85 ms at a time, and requests were refused. Undone; the final build was not timed again.
- **Direct writes of received files** would save 0.1 of 0.42 ms per MB, by `dd`, and leave the index uncached.
- **A second checkpoint after the preload** would shorten the risk replica's backlog from 6 to 3.4 s, but add 1.2 s. By calculation it gains nothing.

## What stands in the way

- **The p99.** With two machines, an answer waits for the slower of two log writes instead of the median of three, and for every stall of either. It rose from about 3 to
  6 to 15 ms in the outage itself, before any rejoin. Nearly all recorded delays were log writes, on the disk that the returning machine also fills. Separate disks were not tried.
- **A cold start with 40,000,000 orders** took 12.2 s on an EPYC VM. The risk replica was loaded after 9.6 s, and took 10 CPU seconds, of which about 4.5 were page faults. ZGC's heap is
  shared memory, which gets no huge pages by default. With an anonymous heap and huge pages, a load of 10,000,000 rows took 0.4 s in the kernel instead of 1.4.
  Below about 7 s, the rows would have to be mapped instead of decoded.

## A second timeline, and what a rejoin costs the healthy machines

With a small state and the data on tmpfs, a killed machine was active after 8.4 and 8.6 s. So the state adds only about 3 s. A profile of that restart's first 8 s, in CPU seconds:

| Work | Sequencer | Order | Risk | Reply | All |
|---|--:|--:|--:|--:|--:|
| Start of the node, without the JVM's | 1.0 | 0.6 | 0.6 | 0.6 | 2.8 |
| Compilers | 3.1 | 3.1 | 2.3 | 2.1 | 10.6 |
| Polling thread, of which a fifth is interpreted | 2.3 | 3.0 | 2.5 | 2.4 | 10.2 |
| Audit record, index files and filter, load, the stage's warm-up | 1.3 | 2.0 | 0.4 | 0.3 | 4.0 |

The profile of each thread is flat. The stream costs a member 2.0 to 2.2 of the 4 cores, and about 17 CPU seconds do not depend on the duration. So a restart takes 1.5 s + 13 / (4 - 2.1) s, about 8 s, in any order of the work.
Each cell below is one restart, in seconds until the sequencer and the order replica were active; "over 9" is the end of the observation.

| Variant | Sequencer | Order |
|---|---|---|
| Unchanged | 6.9, 6.0 | 7.4, 8.5 |
| C2 at nice 10, except in the order replica | 6.5, 7.2 | 8.4, over 9 |
| That, and the order replica's threads at nice -8 | 8.8, over 9 | 6.2, 6.0 |
| 5 ms of sleep after each idle cycle | 6.1, 5.8 | 8.8, over 9 |
| Both | 7.5, 9.0 | 6.0, 6.9 |
| Four times C2's thresholds | 7.1, 7.1 | Over 9, twice |
| One C2 thread | 6.4 | 8.3 |
| C1 only | 4.8 | 9.1 |

Priorities only choose which node is last. **5 s on 4 cores needs compiled code from a cache,** which JDK 25 lacks, or a process that survives.

The healthy machines were slowed by the emulation, not by the protocol:

| Cause | Evidence |
|---|---|
| `run-restart` started Python and other commands on their cores | Polling threads of both waited 6 to 7 ms for a core in the second of `up`, before any node had started, and that second's p99 was 10 to 13 ms. The script now moves to the restarted machine |
| All three share a disk | On tmpfs, the seconds of a copy to empty disks had a p99 of 2.9 to 5.0 ms for the first 8 s, against 9 to 43 ms on the disk |
| Other work on the host | In 14 restarts in a row on tmpfs, periods of 5 to 29 ms came and went regardless of the restarts. Two whole restarts stayed within 2.3 to 3.5 ms |

What remains is that an answer needs both machines, so a stall of either is no longer hidden. That begins with the outage, not with the rejoin.
A transfer reached only 210 of its 268 MB/s, because a chunk that started late lost its time. It now keeps up to 10 ms of credit.

## Durations at `5c76bcc3`

`LATE_DAY=DIR ID_COUNT=50000000 benchmarks/run-restart 3 4 'kill empty all'` stops machines for 5 s, on
emulated 4-core servers with 10,000,000 open orders and over 50,000,000 IDs. These are the seconds from their start until all
nodes are active, at 400,000 requests/s with the data on tmpfs. The first run had a busy host, and the second a saturated one:

| Fault | Seconds | Target |
|---|---|--:|
| A follower's machine is killed | 11.6, 13.1 | 5 |
| It returns with empty disks | 17.6, over 19 | 15 |
| All are killed: until requests are served | 6.8, 12.3 | 5 |

With a small state the first takes 7.4 to 8.6 s. A rejoin is bound by processor time, 40% of it for compiling.
Where all three servers share one disk, a copy to empty disks delays the other two: at 560,000 requests/s they have refused requests.
A replica fetches about 30 bytes per missed request, and with an empty disk its whole state.

## Why the fixed schedule failed on time

Two runs of its first 70 s had delays of 50 to 113 ms about every 10 s, with or without a fault. `long-cycles` named the disk on all sequencers at once, and `/proc/diskstats`,
sampled every 20 ms, showed 50 to 130 MB of writes at each of them.

| Violation | Cause | Change |
|---|---|---|
| P6, 108 and 112 ms | Linux writes a dirty file back after 30 s, all at once. `replay`'s spool and results are on the disk that holds all three servers' images, so the stalls came at 5, 36 and 67 s, and at 31 and 62 s | `replay` starts the write-back of both after every 256 KiB. That also helps a cluster that shares its machine |
| `old-disk` was 1.9 and 9.0 s late | The emulation's copy shares its blocks, so each later sync adds an entry to the journal of XFS. The next mount waits for the disk once per entry: 1.1 and 2.5 ms each, in two trials | The loop device is buffered during that mount: 0.16 and 0.29 ms. The faults are unchanged |

The same 70 s then had no delay above 23 ms outside the two failovers, in one run. Deleting the data was the first suspect for `old-disk`, and takes 1 ms. The other stalls came from other programs' files, which nothing in the product can pace.

## A third timeline, with the tables off the heap

One run of `run-restart 3 4 'kill all'` with the late day's state, on 16 otherwise idle cores of the Xeon VM. Times are seconds from `up`.

| Phase | Ends after: sequencer, order, risk, reply | CPU seconds in the first 12 s | Must it be done? |
|---|---|--:|---|
| `up`, the supervisor, JVM start, class loading | 2.9 with the log's scan, 2.0, 1.5, 1.5 | About 3.5 | Yes. The class data archive is in use |
| A new checkpoint | 2.4 | | It replaces a replay of 10 s |
| Transfer | 5.3, 4.0, 2.8, 2.5 | 0.9 | Yes |
| Load, with its page faults and the index's filter | 4.5 for order, 6.5 for risk, 2.7 for reply | About 4.5 | Yes. 10,000,000 rows take 2.1 to 2.6 in a cold JVM by themselves |
| The order stage's warm-up; the audit record's backfill | 3.4; 7.9 | 0.5; 1.2 | |
| C1; C2 | Throughout | 3.7; 9.1 | Only without a cache of compiled code |
| The stream and its backlog | 10.1, 12.1, 10.1, 4.3 | About 21 | Yes: 1.9 per second, as for a member |
| The wait until readmission | 10.4, 12.4, 10.4, 4.6 | | 0.3 s |

The machine was saturated throughout, and three nodes finished within 2 s. With F CPU seconds of fixed work, and a stream that takes 1.9 of the 4 cores from 1.5 s on, the limit is
(F - 1.5 x 1.9) / 2.1 s. F is 23, which gives 9.6 s against the 12.4 measured; the rest is idle time at both ends, when only one thread can run. **Even without any compilation it would be 3.5 s, plus that 2.8 s.**
The compilers are 55% of F, and no other part exceeds 20%.

When all three machines restarted, the partition was available after 7.3 s. A leader was active after 2.9 s. The order stage replayed until 5.7 to 6.0 s, and the risk tables were loaded after 6.1 to 7.0 s.

| Idea | Result |
|---|---|
| The AOT cache with method profiles | Not tried again: it failed [three](jvm-options.md#start-up) [times](warm-up.md#the-aot-cache-again) [before](restart-compilation.md#failures). It holds no compiled code |
| The load's four threads contend on C1's profile counters | True if C2 never runs: 204 CPU seconds instead of 2.7. But beside three busy processes, four threads took 2.4 and 2.6 s, two 2.1 and 2.3, and one 2.1 and 2.3. Four are faster on free cores, so they stay |
| Start the sequencer and the reply replica last, which spares their share of the stream | Not built. By the formula it gains about 1 s, and the log would stay longer without its third copy |

## Durations at `89f189ac`

[The manual](../docs/reference/faults.md#restarts) has them, from one run each on tmpfs. During the first three, a checker's 32 processes shared one of the generator's four cores by mistake, which may have raised the p99.
After the kill, the order replica was loaded after 3.9 s, and then needed 9 s on its share of the machine. With empty disks it was loaded after 11.3 s, and needed 2.1 s, because the other nodes had finished.
Equal totals from such different orders confirm that only the sum of the work matters.
With 40,000,000 orders, the risk tables were loaded after 9.0 s, and everything else after 3.0 s. The load takes 0.16 s per million rows, so 5 s needs rows that are mapped instead of decoded.

A failover's longest delay is 3 to 27 ms above the time to the new view, which is 19 to 28 ms, in six of seven cases. Pauses cost more than kills, which was not traced.
