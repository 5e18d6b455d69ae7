# Nodes on one or two cores

An idle node must fit 150 MB and 2% of a core, and a machine with one core and 4 GiB must run eight.
With the options of [larger machines](jvm-options.md), nodes that had served a little traffic took 121 to
172 MB and 2 to 4% of a core. All figures are single runs on 1-core VMs whose speeds differ by up to a factor
of two. The load is 1,600 requests/s from 100 gateways for each chain of four nodes.

## Collector

| Collector | Highest RSS of sequencer, order, risk, reply (MB) | Longest pause up to 150,000 requests/s |
|---|---|---|
| ZGC | 180, 160, 142, 133 | Not measured |
| Serial, 8 MB young generation | 128, 120, 103, 91 | 353 ms; 22 pauses above 100 ms on one machine |
| **The same, with arrays of 16 KB or more allocated in the old generation** | Not measured at this load | 56 ms |

The long pauses copied growing tables into pages that the host had not backed yet. ZGC also has a thread that
wakes 100 times a second, and takes 0.75% of a core per node. The price of the serial collector is a full
collection when the old generation outgrows 376 MB. Its pause was not measured.

The class data archive came later. It adds about 15 MB of mapped file to each RSS.

## Compiler

The first guess was that the compilers steal the core from the polling threads. Lowering their priority did
help a cluster that started idle: together with the serial collector, p99 fell from 177 to 38 ms. It was
adopted, and the first run on 100 machines showed the mistake. Four nodes that start under load saturate the
core while interpreted, so their compilers never run.

| Option | CPU of four nodes after 25 s and 130 s of load | Refilled slots all active after |
|---|---|---|
| Compiler threads at nice 15 | 22% after 70 s | Most within 65 s; one only when the load ended |
| **Defaults** | 31%, 22% | About 25 s |
| C2 thresholds raised about 30 times | 43%, 29% | About 30 s |
| C1 only | 31%, 30% | About 20 s |

C1 alone also saves 13 MB per node, but stays a third slower for good. Late C2 keeps the code in its slow,
profiling form. Two cores now compile at nice 5, and one core gets C1 only; see [the failover runs](one-core-failover.md#delays-of-seconds-on-one-core).

## Spinning

A polling thread used to spin if it had two cores. On a 2-core gateway machine the load generator then took
100% of a core at 1,600 requests/s, against 52% when blocking. Threads now spin only on 8 cores or more.

## Result

| Eight nodes on one core | Figure |
|---|---|
| Idle CPU | Sequencer 1.0 to 1.8%, stage replica 0.2 to 0.8%, supervisor 0.4 to 0.8% |
| Idle RSS, without the class data archive | 85 to 113 MB; supervisor 69 MB |
| 3,200, 10,000 and 30,000 requests/s over both partitions, 20 gateways | p99 87, 100 and 138 ms, no refusal |
| Highest RSS under that load, with the archive | 103 to 169 MB |

These runs still had the lowered compiler priority. Connected gateways are not free: 100 idle ones raise a
sequencer to 3 or 4% of a core. A node does not return memory after load.

The measurement was repeated with only the C1 compiler and the slower timers; [the last section](#sizing) has it.
The p99 at 30,000 requests/s rose to 339 ms. Idle sequencers took 1.6, 2.1 and 2.7% of a core on three machines, and 1.8 to 3.0%
after the load. Their profile is flat, with 55% in Java and 36% in the kernel. The machines differed from those above, so the compiler's
part in this is not known.

## Measurements before the redesigned data path

### Sizing

These figures are from the small VMs described in [Scaling](../docs/operating/scaling.md). [Performance](../docs/reference/performance.md) covers larger ones.

| Server | Nodes | Requests/s per partition | p99 |
|---|--:|---|---|
| 1 core, 4 GiB | 8 | 1,600, 5,000 and 15,000 from 20 gateways | 121, 146 and 339 ms |
| 1 core, 4 GiB | 4 | 50,000 from 12 gateways | 60 ms |
| 2 cores, 8 GiB | 4 | 150,000 from 200 gateways | 54 to 143 ms in 32 runs of one partition |

An idle node should take at most 150 MB and 2% of a core. **A node exceeds the memory limit after its warm-up, and sequencers on one core can exceed the CPU limit.**
These are the ranges in the fourth idle minute, with 8 nodes per core, for build `aa7d9d6` without gateways:

| Process | RSS | CPU | Highest RSS in overload |
|---|--:|--:|--:|
| Sequencer | 109 MB | 1.6-2.7% | 440 MB |
| Order | 105-107 MB | 0.4-0.8% | 670 MB |
| Risk | 98 MB | 0.4-0.8% | 280 MB |
| Reply | 86 MB | 0.4-0.7% | 140 MB |
| Supervisor | 86 MB | 0.4-0.7% | |

The last column is from an earlier build, after 15,000,000 requests. The nodes of a machine share about 40 MB of each RSS. Under the load
above, a machine with eight nodes used 1.1 GiB. 100 connected gateways raise a sequencer's CPU use to 3 or 4%.

On 4 cores, 75 s after the warm-up, nodes had an RSS of 167 to 198 MB, of which 50 MB are shared files. Without the warm-up, a reply node had 105 MB.
A node that becomes idle after load keeps its tables, and so can stay above 150 MB. With more than two cores, it returns its retransmission
ring within four minutes, and with the `shared` profile its unused heap. With `dedicated` it keeps its largest heap, for an RSS of 320 to 380 MiB after the
warm-up, because [committing it again](heap-commits.md) delays requests; `-XX:+ZUncommit` in `jvm_options` returns it. [Storage](request-index.md#sizing) has the
disk and memory per request, and [Configuration](../docs/reference/configuration.md) the limits that bound them.

Provide spares for the largest failure domain: one for every `max_nodes_per_spare` nodes in it. On one core, four
nodes typically need 20 to 45 s to start and catch up under load, so choose a longer refill delay.
