# The time of a restart under load

## Problem

In runs 8 and 10 of the [independent check](independent-check.md), the four nodes of a 4-core machine were not active
within 9 to 20 s of their start. When the next fault hit another machine, their groups had no majority, and the gateways
refused requests, as P5 requires. The nodes' logs were not kept, so the restart was reproduced on one machine.

## Method

Three hosts on loopback addresses, with 1,472-byte datagrams and 75,000 requests/s of `open-orders` traffic, on a 32-core
VM. One host's four nodes are killed for 5 s, or two hosts' for 2 s. They restart with the JVM options for 4 cores, but on 2
or 3, because the check's network takes about a core. Times run from `up` until all four are active. The age of the stable
checkpoint is not controlled, and moves a result by about 1 s. The link's bandwidth is not limited.

## Where the time goes

The restart is bound by CPU time: it takes about 25 s of it, on any number of cores.

| Phase of the order replica, which is nearly always last | On 3 cores | On 2 |
|---|--:|--:|
| `up`, JVM start, opening the node | 3 s | 4 to 5 s |
| New checkpoint, transfer and load | 3 to 4 s | 6 to 8 s |
| Catching up | 2 s | 1 to 5 s |

In a profile, C2 took 40% of the CPU time and C1 15%. The transfer and the load each took 0.3 s per replica; they are slow
only because they wait for a core.

## Start-up

Four idle nodes needed 8.7 to 11.5 s of CPU time to start, half of it in the compilers. The largest method that C2 compiled in
every node was the JDK's `StackMapGenerator.processBlock`. Of the 250 classes that a node generated for method handles, 84%
served zstd-jni 1.5.7-24, which links all its foreign functions when it loads. Single-machine clusters do not compress, so no
earlier measurement of start-up had included that.

| Option | CPU seconds of four idle starts |
|---|---|
| Before | 8.7, 8.9, 9.5, 11.5 |
| An AOT cache instead of the class data archive | 10.3 |
| C2 skips the JDK's class file library | 8.2 |
| **zstd-jni 1.5.7-18, whose contexts use JNI** | 6.8, 7.4 |
| That, without bytecode verification and type profiles | 7.3 |
| That, with five times the compile thresholds for library code | 5.3 |

## Options that failed

Seconds until active, one figure per run. Except in the first row, the store warm-up was deferred.

| Option | 2 cores | 3 cores; below the first row, with JNI |
|---|---|---|
| Before | 14.3, 15.5, 18.0 | 8.8, 9.0, 9.2, 9.4 |
| Store warm-up only after all recoveries | 14.2, 14.6, 16.9 | 8.0, 9.1, 9.1, 9.9, 10.0 |
| C2 threads at nice 10 | 17.3, and twice over 22 | |
| One C2 thread instead of two | 17.0, 17.2, 17.2 | |
| C1 only, which is slower for good | 11.4, 11.7, 15.1 | |
| `TypeProfileLevel=0` | | 7.9, 8.8, 9.3, 10.2 |

- **The warm-up** was the first suspect. It takes under 1 s of CPU time, and compiles the lookups that the catch-up needs.
- **The compilers** were the second. Any limit on them makes the order replica slower, because its unoptimized code barely outruns the stream.
- **Memory segments** in the index were the third. With `Unsafe`, a cold order stage took 0.2 s less for its first million requests.
- On 8 cores at 400,000/s, `disk-corrupt` rejoined in 6.4, 6.8 and 7.3 s. With the deferred warm-up, `TypeProfileLevel=0` and the higher
  library thresholds together, it took 7.5, 8.3 and 8.6 s.

## Result

On 3 cores, in seconds. Each row below the second adds to the one above.

| Build | One host | Two hosts |
|---|---|---|
| Before | 8.8, 9.0, 9.2, 9.4 | 7.9, 8.1 |
| JNI, with the deferred warm-up | 8.0, 9.1, 9.1, 9.9, 10.0 | 6.8 |
| Higher library thresholds | 7.6, 8.8, 8.8, 10.1 | 6.4 |
| `TypeProfileLevel=0` | 6.8, 8.2, 8.4, 9.8, 10.4 | 6.4, 7.2 |
| A new checkpoint if the replay exceeds an eighth of the ring, not half | 7.4, 7.5, 8.4, 8.5 | |

A faster start helped when two hosts restarted. Beside two live hosts it did not: the order replica then replayed up to 32 MiB
from an old stable checkpoint, for up to 5 s. The last row cut off those long runs.

Two changes were kept: JNI, and the eighth of the ring. The latter applies only to the order stage, because a risk replica would wait
for a [snapshot of over 100 MB](replica-recovery.md#rejoin-over-a-slow-network). The JVM options were dropped because of the result on 8 cores.
**That combination was not timed.** The gain to expect is about 1 s, so a gap of 9 s remains marginal on 4 cores.

Not built: while the partition is unavailable, a replica that catches up sends all its output, although a surviving peer may have it.

## On separate machines

Runs 12 to 14 still missed their gaps, so the restart was measured as the check does it: three 4-core VMs, MTU 1,500, and
75,000 requests/s from `verification/generate.py`. One machine's nodes are killed for 5 s. Times run from `up` until all four
are caught up; readmission adds 0.25 s. Each figure is one restart. The host's speed drifted by about 25% within minutes, and
the state grows during a series, so only neighbouring runs are comparable. The goal was 6 s after 30,000,000 rows.

### Roofline

| Resource | Available | Needed at first, after 30,000,000 rows |
|---|---|---|
| CPU | 4 cores, of which the live stream and its tunnels take 2 | About 40 s, with the stream's share. The compilers take a third |
| Network | 64 MB/s for one TCP connection on an idle machine | A risk snapshot of 192 MB, and an estimated 130 MB of log, index and repairs |

Those rows leave 8,000,000 open orders. The fast restarts of the first section had far fewer.

### Protocol and format changes

These were built in two steps and **not timed alone**. Neither step shortened the typical restart by itself, because that
is bound by CPU time. They address the long cases.

| Change | Observation that led to it | Effect on its phase |
|---|---|---|
| Risk values without leading zero bytes; hash tables sized exactly, not to a power of two | 192 MB are 3 s of an idle link | Load: 2.1 to 2.4 s of CPU before, 1.5 to 1.9 s after. A transfer under load still takes 4 s |
| Log transfers are compressed | After a power loss a sequencer copied for 5 s | Not separated |
| A risk replica replays from its own snapshot | Consecutive snapshots share nothing | 8.6 s against 10.6 s with a transfer, one run each |
| An order replica takes a checkpoint that its peers hold, before it is stable | It waited 2 to 5 s for the risk stage's snapshot. Once it timed out, and took 21.6 s | It waits 0.3 to 1 s |
| A second transfer only if the first outlasted the rings | After 2.3 s of transfer, the second round took another 2.3 s | No second round was seen |
| Risk and reply use a checkpoint within 90% of the ring, not half | The risk replica waited 3 to 5 s for a new one | One wait of 2 s was seen afterwards |
| A cold start loads the newest local snapshot at once | The risk load of 3 s began after the view change | The risk stage is loaded after 4.1 to 5.4 s, not 6.4 s |
| Checkpoints every 5 s with small datagrams | A cold start replayed up to 15 s of requests | Estimated cost: 0.13 cores at 8,000,000 open orders |
| Child nodes start without picocli | Its reflection took 0.4 s | First log line after 1.1 to 1.7 s, not 1.6 to 2.4 s |
| File verification starts after the catch-up | 0.6 s of CPU time in a profile | Not separated |

The eighth of the ring is gone with this. If the newest local snapshot is not the stable one, its load is wasted, and the
risk replica's peak memory rises by about half.

### Compiler options

With the packed snapshots. The first series had 3,000,000 to 25,000,000 rows, and took the options in rotation.

| Option | First series | After 30,000,000 rows |
|---|---|---|
| Defaults | 9.0, 7.5, 7.4 | 11.2 |
| Ten times all thresholds | 8.1, 6.6, 8.9 | |
| A hundred times C2's thresholds | 9.4, 6.8, 9.3 | 9.4 |
| That, without type profiles | 9.4, 11.0, 8.3 | |
| No profiling while C2 has a queue; one C2 thread | 7.8, 7.5, 10.0 | 10.4 |
| C1 only | 8.0, 5.9, 7.5 | 8.1 |

With higher thresholds, the time that C2 saves is spent in profiling code. C1 alone halves the time of a sequencer and a reply
replica, but the index needs C2. So C2 is now excluded from all code that does not run per request or per byte.
With all changes above:

| Option | 2,000,000 to 9,000,000 rows | After 30,000,000 rows | Cores in user mode afterwards |
|---|---|---|---|
| Defaults | 9.3 | | 1.07 |
| Twenty times the thresholds for start-up code | 8.8 | 10.9, 10.6 | 0.79 to 0.87 |
| That, and C1 only for sequencer and reply | 5.9, 7.9 | 8.6 | 0.79 to 0.91 |
| **That, and C2 only for per-request code** | 6.5, 8.0 | 8.0 | 0.84, 0.94 |

The last row applies only on three or four cores, and not to loopback addresses, because it has a price on a saturated machine.
With all 12 nodes on 4 cores at 100,000/s, the p99 went from 16 to 22 ms on one VM, and from 25 to 23 ms on another.
At 250,000/s it went from 36 to 47 ms, and stayed at 114 ms; the p50 rose by 22 and 33%.

### Failures and wrong guesses

- **`Unsafe` instead of variable handles** in `Buffer` and the index. In profiling code a read took 8 to 14 ns instead of 36 to 44.
  The restart took 11.6 and 13.1 s with it, and 11.8 s without. Removed.
- **Holding the JVM at tier 2 until the node is active,** by writing `TieredStopAtLevel` through HotSpot's exported tables. It
  should have matched C1 alone at no later cost. The sequencer needed 5.1 to 5.5 s, not 2.8 s, and the order replica over 20 s.
- **Polling only every 3 ms during the recovery** changed nothing measurable.
- **C2 at nice 19.** Each node has its own session, so Linux's autogroups share the CPU by process, and nice acts only within one.
- **"No announcement within 350 ms means a cold start."** In a cold JVM the announcement was only queued behind batches. The
  order replica then replayed from an old snapshot, and took 13.6 and 22 s. Waiting for any upstream message was not
  enough (11.4 s): the socket had not been polled yet. The timeout now counts four separate steps.
- **"A replica's own snapshot is like the state of a paused replica."** An old disk can hold a miscomputed one, as
  [seed 508,997](simulator.md#seed-508997-a-miscomputed-snapshot-on-an-old-disk) showed. Only announced digests count now.
- **A cold page cache** costs the order replica about 50,000 random reads, at 6,000 per second. Prefetching only on the workers
  took 13.5 and 9.9 s, and reading the newest 16 or 32 run files ahead took 14.8, 9.1, 9.8 and 10.3 s. Without either it took
  10.6 and 8.8 s, so neither was kept.

### Result on separate machines

**The goal of 6 s was missed.** A power loss was emulated by deleting the proof files and evicting the data files from the
page cache. The last commit, which restricts the risk replica's choice of snapshot, was not timed here.

| Rows | Stability timeout | Killed | Power loss | Cold start |
|---|---|---|---|---|
| Up to 9,000,000 | 4 s | 7.1, 7.3, 6.7 | 5.2, 7.6, 6.4 | 6.1 |
| 30,000,000 to 40,000,000 | 4 s | 6.9, 15.8, 18.3 | 10.6, 11.9 | 12.9 |
| The same, while the host stole 6 to 13% of the CPU time, not 2 to 3% | 8 s | 10.9, 12.9, 12.6 | 20.1, 21.6 | 11.7 |
| Over 50,000,000 | 8 s | 15.6, over 22 | 17.3, over 22 | 17.6 |

In the last three cold starts one machine was about 5 s late, and the time runs from its start.

In the kills of over 15 s with the 4 s timeout, a quarter of the machine was idle. The likely cause: a risk snapshot takes
2 to 4.7 s, the leader superseded it after 4 s, and the risk replicas then skipped its successor. The order replica
waits for a stable checkpoint meanwhile. The timeout is now 8 s, but no counter or comparable run has confirmed this.


## At 400,000 requests/s

`benchmarks/run-restart 3 4`, with a small state. Seconds until the sequencer, order, risk and reply replica are active; each cell is one
restart. The builds also differ in the data path, and the first row ran on another host. **The target of 5 s is missed.**

| Build | Killed | Power loss | Empty replica disks |
|---|---|---|---|
| 4346c72 | 7.4, 12.5, 4.8, 3.0 | 6.7, 10.5, 4.8, 4.1 | 12.0, 15.0, 7.3, 4.7 |
| [Incremental snapshots](incremental-snapshots.md), workers in the idle class; another program wrote to the disk | 10.1, over 11, 6.2, 4.1 | 10.1, over 11, 7.6, 3.5 | Over 11, over 11, 6.5, 3.7 |
| A sequencer ring of 192 MiB, and the idle class only once warm | 8.7, 9.6, 4.6, 3.6 | 8.6, 7.9, 4.3, 3.9 | Not run |

| Finding | Change |
|---|---|
| The order replica fell off the ring in one restart of each of the first two rows. A ring of 64 MiB holds about 2 s, and a NAK returns 128 KiB per round trip of a slow, cold thread | The longer ring. It did not recur in two restarts |
| On a host with heavy steal, constant congestion held a transfer at 4 MB/s, while the index grew by 11 MB/s | The lowest rate follows the request rate |
| The wait until redundancy is restored was a suspect. In the logs, the stable checkpoint followed the order stage's within 0.4 s, before the transfer ended | None |

The first 6 s take 22 of the machine's 24 CPU seconds, 8 of them in the compilers. The order replica then needs 3.5 to 5 s for a backlog of under 3 s.
The sequencer scans its own log for 1.5 to 1.8 s, and then copies the log from the fallback checkpoint on.

With 200,000,000 IDs and 10,500,000 open orders, one restart after a kill took 7.7, 16.1, 14.1 and 4.6 s. The order and risk replicas fetched 106 and 15 MB, in 1.2 and 0.6 s.
They loaded for 2.9 and 5.6 s, and caught up for 8.5 and 4.8 s.

### A warmed standby process

Not built. A machine that resumes after SIGSTOP has compiled code and even its state, so it shows the most that standbys could gain.
After 5 s its nodes needed 1.5, 6.1, 3.2 and 0.9 s. That saves 3.5 s, and still misses the target. Each process had an RSS of about 390 MB just after
its warm-up, and a standby does not survive the restart of its machine. One second of that pause had a p99 of 154 ms, which was not traced.

The order replica's replay is therefore the next step: it should fetch a long gap over TCP, not by NAK. After that, a replica should load its local files during the transfer.
