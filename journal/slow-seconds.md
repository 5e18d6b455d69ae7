# Tracing the slow seconds

## Problem

Three emulated servers of 4 cores had a p99 of 2.4 to 4.4 ms at 400,000 requests/s, and 2 to 10 of 20 seconds exceeded 3 ms (six runs).
An ordinary second had 2.0 to 2.7 ms. A second fails once 4,000 of its requests take over 3 ms, and one stall of 7 to 10 ms is enough for that.

## Method

A temporary patch wrote every [long cycle](long-cycles.md), and every episode of requests above 3 ms, to shared memory. `perf` sampled all cores
at 1,500 Hz, and recorded who submitted disk requests. A script joined them by time: what ran on the delayed thread's core, or on the disk's?
A gap in the samples means that interrupts were off, or that the host had the core.

The 32-core VMs ran Linux 6.18 at 250 Hz, with under 1.5 s of steal per run unless noted. Every figure below is **one run** of 20 s with that tracing.

## Causes

| Cause | Stall | Change |
|---|---|---|
| A compiler thread on the core that completes disk writes | All sequencers, up to 5 ms, 80 times | [All background threads avoid that core](own-core.md#the-disks-core) |
| A compiler or collector thread on a polling thread's core | A time slice and a tick, 6.7 ms. C2 caused 546 of 710 waits in the first 20 s | [Reserved cores](own-core.md#free-cores) on large servers. It remains on small ones, where [real-time priority lost](own-core.md#a-failure-real-time-priority) |
| The leader's collection, when its ring had filled | 12 to 22 ms | [Fewer collections, into committed memory](heap-commits.md) |
| A host that throttles a fully busy VM | All cores, 12 to 22 ms of every 100 | [Spinning is suspended](own-core.md#throttled-machines) |
| A cold generator, if a run starts with silence | 64 ms | It warms up then too |
| The kernel initializes memory that it has never used | Every thread that needs a page, 8 ms | Not ours; see below |
| The disk | All sequencers, 3 to 6 ms, a few times per run | None. Audit or index writes are nearly always in flight, so the trace neither blames nor clears them |

The senders of `bench` also shared a monitor, which is now one atomic variable. That was not timed alone.

## Fresh virtual machines

Several nodes on different servers computed for the same 7.7 to 9.2 ms, and each one's next sample was the release of a spin lock. That happened at
least five times in the first run on a new VM, and at most once in later runs. These kernels initialize page descriptors on first use. On an 8-core VM with Linux 7.3,
a bare `fallocate -l 14G` in `/dev/shm` had 69 such gaps with a median of 9 ms, all in `deferred_grow_zone`.

So allocate and delete a large file in `/dev/shm` before measuring on a new VM. The runs below did that with 30 GB. The first two still had one stall each
that ended in a spin lock's release; without call stacks, its cause is not proven.

## Results

| Layout | p50, p99, p99.9, maximum (ms) | Seconds above 3 ms | Delays: `run_queue`, `disk` |
|---|---|---|---|
| 3 of 4 cores, before; three runs without tracing on another VM | 1.2-1.4, 2.4-3.1, 4.5-5.9, 9-13 | 6, 5, 2 | 884-923, 243-471 |
| 3 of 4 cores | 1.39, 2.26, 4.5, 13.9 | One, of 5.7 ms: the spin lock | 256, 89 |
| 3 of 8 cores | 0.90, 1.77, 4.1, 11.0 | 3.4 ms: the spin lock; 3.3 ms: the disk | 1, 122 |
| One machine of 32 cores, from the first second | 0.93, 2.56, 5.2, 11.5 | 4.9 ms: the first; 3.4 ms: the spin lock, with memory not prepared; 3.0 ms: the leader's collection, not yet deferred | 20, 82 |

Other changes to the stages and the batching lie between the first row and the rest.

## What remains

**The first second** took 4.9 ms on 32 cores, and 8.4 ms on small servers. Per-round code is not yet optimized ([warm-up](warm-up.md#coverage)),
and the generator's threads touch new memory.

**After silence,** the first active seconds had 6.4, 6.8 and 4.7 ms on 32 cores: the kernel wakes several polling threads on one core, and takes a tick to spread them.
Such a second starts with a burst of 1% of its requests, so its p99 is about that burst's latency. With pinned threads, and 21 s of steal, they had 3.9, 5.9 and 4.2 ms,
but the generator's threads then delayed the nodes 160 times. So nodes that share a large machine with the gateways are not pinned. Silence on servers was not measured.

## The first seconds, and the checkpoints, in 0.4.0

On quiet hosts, the seconds above 3 ms were now the first few, and some of those with a checkpoint. The suspects for the former were growing rings and files. **That was wrong.**
Samples of all cores showed C2 with 10 CPU seconds in the first 7 s of load on three 4-core Xeon servers, which saturated their background cores. The compilation logs named per-round methods.
A warm-up of 14 s had decided about 3,000 rounds, and on a busy Xeon 600, while C2 needs 15,000 calls. Its first 10 s go to the interpreter and C1, and its profile is flat.

| One run each, 3 x 4 on a busy Xeon | Private requests | p50 of the first three seconds, ms |
|---|--:|---|
| A limit of 14 s | 29,000 | 2.9, 2.0, 2.5, and 2.2 until the ninth |
| That, with C2 after 2,500 calls, which would also slow restarts | 20,000 | 2.1, 1.5, 1.2 |
| **A limit of 34 s** | 190,000 | 1.2, 1.0, 0.9 |

A server with a core per node now warms up for 300,000 requests or 40 s. **The price is that `up` takes about 45 s, which is 20 to 25 s longer.** Two more changes were timed only together with it:

- A worker was promoted to the polling threads' cores when it waited for 35% of the time, which the compilers alone caused. The limit is now 80%.
- The generator's senders get disjoint processors, and warm up with the traffic and the sockets of their run.

| p99 of the first four seconds on quiet EPYC hosts, ms; not in turn | 3 x 4 | 3 x 8 |
|---|---|---|
| Before | 5.6, 3.4, 2.9, 2.9 | 2.7, 5.4, 2.8, 2.2 |
| After, traced | 2.6, 2.0, 1.8, 1.6 | 2.5, 1.9, 1.9, 2.0 |
| After | 2.9, 2.6, 2.8, 3.3 | 2.1, 2.1, 1.8, 1.6 |

Those runs had the long warm-up in all roles. A sequencer [lacks the memory for it](bugs/bug-sequencer-memory.md#the-longer-warm-up), and now stops after 14 s. Rounds of 10 requests instead of 46 did not help:
after 7,000 of them, on busy cores, three sequencers had 405 to 425 of their 430 MiB. So that memory grows with the rounds or the time, and not with the requests.

**Checkpoints.** A trace of the block layer gave each request's service time. In two runs of 18 s, 26 of the 28 longest, of 2.3 to 5 ms, came within 0.2 s of a checkpoint's first discards.
The later steps of a large file took 0.12 ms each, so the cost is per file, and not per byte. One such stall alone left its second at a p99 of 1.7 ms; nine in a row made it 5.1.
So `GradualDeleter` starts each file after a random delay of up to 1 s, and also takes the log's base file, which all three sequencers replaced at the same moment.
Reusing files would avoid the discards, but a file's length is unknown when it is opened.

**Scheduling gained nothing.** These options rotated every second, in one checked run per column. A cell is the median second's p50 / p99 in ms, of eight. All variants drifted together by more than they differ.

| Variant | 3 x 4 | 3 x 8 |
|---|---|---|
| **As built** | 1.08 / 2.27 | 1.00 / 1.75 |
| The order replica yields its core to the risk replica after each send | 1.03 / 2.28 | |
| The order replica at nice 8, and the risk replica with a short slice | 1.06 / 2.38 | |
| One batch per cycle; on 3 x 4 with the yield | 1.04 / 2.54 | 0.96 / 1.66 |
| The yield, 256 requests per cycle of the order stage, and the risk stage's whole backlog | 1.04 / 2.41 | |
| Redundant copies wait for 8 ms instead of 2 | 1.08 / 2.36 | 0.96 / 1.75 |
| Rounds 350 us apart | 1.06 / 2.71 | 0.95 / 1.78 |
| Rounds 200 us apart, without pacing | 1.04 / 2.40 | 0.96 / 1.65 |

Not built: moving the risk replica off the shared core during a burst. The pair's rate cannot tell a burst from the catch-up after a disk's stall, where the move would put the replica behind a worker.

**A reconnect** has a floor. At best, in 60 storms at a low rate, a sender took 1.6 ms to rebuild its four gateways, and their first answer came 2.2 ms later, after the address's proof, the status and the session's commit.
