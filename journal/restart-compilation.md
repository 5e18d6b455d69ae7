# Compilation and start-up in a restart

## Problem

With [C2 for all code](own-core.md), a killed 4-core server needed 9 s at 400,000 requests/s, and 12 to 16 s on tunnelled VMs at 75,000/s with
1,472-byte datagrams. The compilers took 13 of the first 35 CPU seconds. Each node had C1 compile 1,900 to 2,750 methods, and C2 500 to 750.
No method dominated. [Earlier attempts](restart-time.md) had declared the JVM's options exhausted.

## Method

One follower's processes are killed for 3 to 5 s under checked load. A figure is one restart, in seconds from `up` until its last node is readmitted.
CPU times are summed by thread from `schedstat`. *Emulated* is `run-lan 3 4`. *VMs* are three 4-core machines whose tunnels take about 0.6 cores, with 1 to 7%
steal. Their speed drifts, so only figures of one series compare. They return free memory to their host, and its first touch then costs 4 ms per MB instead of 0.6 to 1.
At 400,000/s they were saturated, and refused 123,508 requests in 125 s with the old build.

## Thresholds

C1 takes about 0.5 ms per method and C2 5 ms. The old thresholds of 60 and 1,500 calls compiled much that cannot repay this within 5 s.

| Calls before C1 and C2 | VMs, 100,000/s, 8,972 bytes | Compilers' CPU seconds there | Emulated, 400,000/s |
|---|---|---|---|
| 60 and 1,500 | 10.7 | 15.7 | 7.2, 6.6 |
| 800 and 15,000 | 7.8, 9.5, 9.3 | 7.0, 9.3, 8.4 | |
| That, and C1 does not inline the buffers' accessors | 8.2, 9.3 | 7.7, 8.7 | |
| That, without type profiles | 7.4, 7.8 | 6.6, 7.0 | 4.6 |
| **800 and 15,000, without type profiles** | | | 7.5, 8.4, 5.3, 5.9 |
| 800 and 50,000 | 7.6 | 5.5 | 6.6, 5.6, 5.3 |

The directive for the accessors gained nothing with small datagrams (15.3 and 12.1 s, against 11.3, 11.8 and 12.4), and needs another file.

A higher threshold defers compilation into service. In the first minute of load after a warm-up, C2 took 2.4 CPU seconds per machine with
1,500 calls, 2.1 with 15,000, and 3.9 with 50,000. That decided against the last row.

Servers of 2 cores have no warm-up. At 100,000/s from 200 gateways, their C2 was busy for about 28 s instead of 12 to 20 s, and their polling threads then took no more time than before.
The p99 of those first 42 s was 22 ms instead of 18, in one run each.

## Fewer rounds during a rejoin

With small datagrams, C1 alone still won: 8.0 s, against 12.2 with 50,000 calls and 13.2 with 150,000. So the remaining cost was C1's profiling code, not C2.
It could not receive the rounds of two healthy machines. The sequencer's socket dropped 6,000 datagrams per second for 6 s, and those of two replicas overflowed too.
The leader now spaces its rounds while a node rejoins.

| Minimum round interval | VMs, 75,000/s, 1,472 bytes |
|---|---|
| None | 12.9, 10.1, 10.3, 8.0 |
| 1.5 ms | 8.8, 11.8, 8.4, 9.4 |
| **3 ms** | 8.2, 7.7, 7.5, 9.2 |

The second and fourth columns read 512 datagrams per cycle instead of 64, with no clear effect. The price is up to 3 ms of latency, which a p99 of 10 ms hid there.
As built, a full round starts at once, so the rule has little effect at 400,000/s.

## Start-up

A node loads 2,850 classes and takes about 1 CPU second until it polls. The profile is flat: the configuration takes 11%, Logback 9%, linking the C library 7% and the compilers 25%.
`up` took 0.87 s before it started a node. These changes together moved the first log line on the emulated server from 1.5 or 1.6 s to 1.0 to 1.2 s, once 1.7 s:

- `up` initializes its libraries on three threads while picocli starts, and the supervisor starts without picocli.
- Commands compile after 3,000 calls. C1 had taken a third of their time.
- A fixed log layout saves 30 ms, and not printing the profile's records 60 ms.
- The class data archive holds all our classes, and the lambdas of a rejoin.

Without the archive, a node and `up` each take 0.6 CPU seconds more. It was silently ignored after a copy of the jars, and by any user but its builder, because it had mode 600.

## Failures

| Option | Result |
|---|---|
| An AOT cache with linked classes | Four idle starts took 6.9 to 8.7 CPU seconds, against 5.5 to 6.8. ZGC on JDK 25 loads no archived objects, which probably leaves the lambdas unlinked |
| That with Shenandoah, or with the Serial collector | 5.1 to 6.5, and 4.6 to 6.3: too little to change the collector |
| A static archive; an AOT cache only for `up` | About 10% of `up`, and a longer build |
| Higher thresholds for 18 packages of start-up code | HotSpot matches the patterns at every counter overflow, which took 0.3 to 0.4 CPU seconds per node |
| Uncommon traps; fewer loop optimizations; one C2 thread | Within the noise |
| All compilers at nice 4 | 10.9 and 12.7 s, against 7.3 and 10.0. The order replica waits for its code |
| C2 at nice 10, except in the order replica | 5.1 and 5.2 s emulated, but 14.3 and 13.6 s with small datagrams |
| Sleeping 5 ms after each idle cycle | 12.1 and 11.0 s, against 11.3, 11.8 and 12.4 |
| A lower priority for the surviving sequencer's session, when `up` restarts only the replicas | 8.0, 7.3 and 7.1 s, against 7.3, 7.7, 7.1 and 8.5 |

## A standby process

Not built. It could save the 1.4 s until a node polls and most of the compilation. But it dies with its machine, which is the case that misses the target,
and it would double the idle memory.

## Idle memory

75 s after the warm-up, nodes had an RSS of 167 to 198 MB. Of a reply node's 167 MB, 50 are shared files and 32 one page of ZGC.
`MALLOC_ARENA_MAX=2` gave 141 to 184 MB. It is not set: it would still miss 150 MB, and a polling thread could wait for an arena that an idle-class worker holds.

## Result

These include the changes to the [sequencer](sequencer-restart.md) and to the [replicas](rejoin-overlap.md). The emulated runs precede the round interval. No request was refused.

| | Before | Killed | Power loss |
|---|---|---|---|
| Emulated, 400,000/s | 9.3, 9.1 | 7.5, 8.4, 5.3, 5.9 | 7.1 |
| VMs, 75,000/s, 1,472 bytes | 15.7, 15.9, 12.1 | 7.1, 9.3, 9.0, 10.1, 7.3 | 11.0, 7.5 |

**The target of 5 s is missed.** The machine remains saturated: on the VMs, each polling thread waits for a core twice as long as it runs.
