# The fixed cost of a node and of a round

## Problem

On 450 one-core servers, twelve times the load cost a sixth more CPU time: nearly all work was fixed. With 16 partitions on three
four-core servers, the 64 JVMs of a server never finished compiling.

## Where the time goes

`benchmarks/node-costs` on `run-lan 3 1`, at 1,300 requests/s from 20 gateways, after 35 s of load. One run each, side by side on a busy Xeon VM.
CPU times there repeat within about 15%. A cell is `078302f7` → now, with the limit in parentheses. Rounds were 97 → 161 per second.

| Per round | Leader | Follower | Order | Risk | Reply |
|---|---|---|---|---|---|
| Wake-ups of the polling thread | 15.6 → 4.1 (3) | 8.1 → 3.3 (3) | 3.2 → 1.1 (1) | 3.3 → 1.0 (1) | 3.9 → 1.0 (1) |
| Context switches, all threads | 16.6 → 4.5 | 9.3 → 3.6 | 4.2 → 1.9 | 4.3 → 2.0 | 4.6 → 1.4 |
| System calls | 87 → 37 (21) | 51 → 27 (11) | 22 → 10 (5) | 22 → 11 (7) | 32 → 15 (11) |
| Datagrams sent | 9.9 → 7.5 (5) | 7.9 → 5.1 (3) | 3.9 → 3.6 (3) | 3.9 → 3.6 (3) | 11.1 → 7.5 (7) |
| User time, us | 1,420 → 480 | 880 → 340 | 390 → 170 | 360 → 150 | 500 → 160 |
| Kernel time, us | 370 → 150 | 320 → 180 | 120 → 55 | 110 → 50 | 140 → 85 |
| **CPU time, us** | 1,810 → 645 (260) | 1,200 → 510 (130) | 515 → 225 (60) | 495 → 205 (90) | 610 → 240 (150) |

The limits count one wake-up per step that must wait for another node or the disk, one call per datagram, and [15 us per datagram](datagram-cost.md#a-round-counted)
and 40 us per log write with cold caches. The leader receives eight requests in a round, and a reply replica answers seven gateways.

| Per second, 20 s after the load | Sequencer | Order and risk | Reply | Supervisor |
|---|---|---|---|---|
| Wake-ups, all for timers and heartbeats | 92 → 103 (20) | 20 → 20 (10) | 32 → 34 (10) | 49 → 18 (0) |
| System calls | 670 → 605 | 160 → 120 | 245 → 180 | 580 → 155 |
| Datagrams sent | 100 → 102 (40) | 33 → 33 (30) | 45 → 45 (30) | 0 |
| CPU time, ms | 22 → 18 (2) | 5 → 4 (1) | 7 → 6 (1) | 14 → 5 (0) |
| RSS, MB | 141 → 150 | 146 and 121 → 152 and 130 | 100 → 104 | 84 → 86 |
| Compilation since the start, s | 1.0 → 1.0 | 0.7 → 0.7 | 0.7 → 0.7 | 0.2 → 0.1 |

The idle limits are the log's status every 50 ms and a report every 100 ms. An empty JVM has an RSS of about 40 MB.

The profile was flat, apart from SHA-256 at 16%. A wake-up took 60 to 130 us whatever it did, because it runs hundreds of small methods with empty caches.
So the count of wake-ups mattered more than any code.

## Result

Both builds ran side by side on the cores of one VM, and swapped cores between the three runs of 20 s. Nothing was refused, and every answer was checked.

| `run-lan 3 1` | Build | p50, ms | p99, ms | Busy share of the cores |
|---|---|---|---|---|
| 1,300/s | `078302f7` | 8.2, 9.7, 8.0 | 36, 42, 34 | 41, 39, 37% |
| | Now | 5.7, 6.8, 5.3 | 19, 35, 17 | 27, 25, 22% |
| 150,000/s | `078302f7` | 25, 23, 20 | 323, 214, 197 | 89, 85, 90% |
| | Now | 10.0, 10.3, 9.5 | 82, 50, 69 | 80, 69, 73% |

One run of 16 partitions on `run-lan 3 4` at 400,000/s refused 999,572 requests in its first 10 s. From second 16 on, each second had a p99 of 23 to 36 ms.
Two nodes were ejected for inbound loss. A test then showed a likely cause, which was fixed: the count of a socket's overflows expired before a starved node had read up to the gap.
A second run then had no ejection, but refused 1,410,474 requests in its first 13 s, with a p99 of 23 to 35 ms from second 20 on. The runs had 82 and 100 views in all.

## What each change gained by itself

| Change | Gain |
|---|---|
| SHA-256 by OpenSSL, with saved HMAC states; no sampling for `long-cycles`; rounds 6 ms apart instead of 10 | A replica's round from 570 to 360 us. These were measured together, and a round has fewer requests |
| `WakeUpFilter` | From 360 to 225 us, and a follower's from 900 to 600. The p50 rose from 5.5 to 5.8 ms |
| Huge pages | 11% of the CPU time, for 2 MB per node |
| `C1InlineStackLimit=30` | Up to a tenth of the polling threads' time, which is within the noise. Larger inlining limits took 45% more compilation |
| Marks every 10 ms, and reports every 35 ms | A quarter of a follower's datagrams |
| The supervisor polls less often with several nodes per core | From 1.6 to 0.5% of a core; it had grown with the nodes |
| A checkpoint verifies only the index entries that it writes | That scan took 7% with four partitions per core. It now takes 2% |
| Longer detection and ejection times with eight or more nodes per core | Leaders had been replaced for statuses that were 63 to 99 ms late. Four partitions on one-core servers then had 9 views and no ejection, against 31 and 2 |

## Waking up once per round

A replica woke up for its local copy, for each remote copy, and for the timer of its own deferred copies. The leader woke up for every request.

| Option | Assessment |
|---|---|
| Sleep without polling until shortly before the next round | Needs a timer's wake-up itself, and a prediction. Not built |
| Senders flag deferrable datagrams, and a socket filter steers them | Changes the format, and reorders one sender's datagrams, which looks like loss. Not built |
| **A connected socket on the same port for each sender that a round waits for** | Chosen. The kernel steers by address, so no sender changes and each one's order is kept |

After a round, the node waits only on those sockets and its workers, for at most 20 ms. Its timers wait too. A repair or a prefetch suspends that, because each of
its round trips would take a round. The simulator's sockets defer in the same way. In 60 seeds of `--small-machines`, the longest delay had a median of 314 ms and a maximum
of 823 without the filter, and of 327 and 621 with it. `run-loss 3 1` at 20,000 requests/s ejected five lossy nodes after 0.2 to 1.9 s.

The mistake: [merged replies](reply-merging.md) wait for another reply replica, which was no such sender. With 100 gateways the p50 was 12.2 ms. A replica with pending replies
now defers nothing, which gives 6.9 ms and costs it four more wake-ups per round.

## The AOT cache, a third time

The [earlier attempts](warm-up.md#the-aot-cache-again) never had method profiles: with ZGC, JDK 25 writes a cache without them and without linked classes, and says so only in its log.
So these used the Serial or the Shenandoah collector. CPU seconds of a four-core server from a cold start through 7 s at 200,000 requests/s, one run each:

| Options | Polling threads | C1 | C2 | All | Refused |
|---|--:|--:|--:|--:|--:|
| **ZGC and the class data archive** | 12.6, 14.3 | 3.1, 3.3 | 5.2, 6.0 | 24.0, 26.4 | 11,295; 37,875 |
| Shenandoah and the cache, without its profiles | 11.3 | 2.8 | 6.5 | 22.9 | 0 |
| With them | 9.3, 9.7 | 3.3, 2.8 | 10.0, 9.1 | 24.5, 23.8 | 0 |
| With C2 only for per-request packages in the training | 11.1 | 3.5 | 11.2 | 27.8 | 0 |
| ZGC and C1 alone | 14.3 | 2.3 | 0 | 18.6 | 0 |

Profiles spare the slow profiling code, but C2 then compiles everything at once, because the stored counts pass its thresholds. In `run-restart 3 4` the order replica took over 10 s
twice, against 7.3 s twice. On one core, C2 for only the per-request code was slower than C1 alone: 122,000 requests/s of 150,000, with very little inlining.

With C1 alone, the cache can list the methods to compile at the start (commit `d1696153`). Four partitions on one-core servers then took 60,000 requests/s from the first second,
where they otherwise refused 63,081 in the first 8 s. But 16 partitions on four cores were saturated with it too: 279,000/s against 326,000. And a method that is compiled
before its first call keeps the initialization check of a method handle for good, which allocated in every system call and took 5 to 8% of a replica. One such site was fixed,
but nothing would reveal the next. For the start alone, the cache saves 12%. It was not adopted.

## What stands in the way

- **The first seconds with many partitions.** Each node needs about 0.4 s of compilation and as much interpretation when the load begins. Sixteen nodes per core take 10 to 13 s for that.
- **A request** takes about 4 us of a server under C1, and has no dominant method.
- **A node's start** takes 0.7 to 1.3 CPU seconds, with a flat profile. The warm-up and the 20 s of `up` on larger servers are unchanged.
- **Remote datagrams** rose by about 30% per second with the shorter rounds, by count. Where a tunnel makes them expensive, the round interval must adapt. That was only simulated.

## Eight partitions

One run of `RATES='150000 200000 230000 265000 300000' benchmarks/run-scaling 1 8` on `8c9530f9`, on a 32-core EPYC VM whose processors waited 1,450 s for the host in 268 s.
One partition held 200,000 requests/s at a p99 of 30 ms, and had 51 ms at 230,000. Eight refused over 1% at every rate, from 1,200,000/s on. The host granted the VM about
eight cores on average, and this run needs 32, so it says little about the product. On [separate machines](fleet.md), four partitions first refused at 100,000/s each, and 150 at 47,000/s each.
