# The baselines

## The starting point of 0.4.0: where the time went at `202164c2`

These were measured with every answer checked. A figure is one run unless it lists more. All machines are VMs on shared hosts. Times are in ms.

### Three emulated servers

`benchmarks/run-lan 3 4`, 400,000 requests/s, standard traffic. The profiled run had other work on the machine's remaining cores, and a p99 of 5.9.

| Phase | Mean | p99 since the stamp, at most | Limit | How the limit was counted |
|---|--:|--:|--:|---|
| Gateway to stamp, and reply to caller | About 0.45, from the medians | | 0.15 | Half a 0.1 tick, two hops of 0.03, and half a write in progress shared over two in flight |
| Stamp to the order stage | 0.73 | 5 | 0.23 | A 16 KiB synchronous write (p50 0.17, p99 0.38) and two hops |
| Order | 0.17 | 5 | 0.02 | 100 requests at 0.18 us |
| Risk, with its hop | 0.13 | 5 | 0.04 | |
| Reply, with its hop | 0.08 | 5 | 0.04 | |
| **Whole request: p50, p99** | **1.42, 5.9** | | **0.5, 0.7** | The p99 has the disk's |

The three machines finish within 0.05 of each other, so no machine is the tail. The slow requests coincide with run-queue waits of 3 to 10, on all roles.

| Thread, share of a core | Leader | Follower's sequencer | Order | Risk | Reply | Audit writer | Index workers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Java | 25% | 14% | 32% | 20% | 10% | 10% | 5% |
| Kernel | 46% | 25% | 12% | 13% | 14% | 5% | 2% |

The rest is waiting, which spinners fill. A log write takes 0.37, and rounds are paced at 0.49. Each sequencer writes 42 MB/s, and each order replica 14.
The leader's machine sends 86 MB/s and receives 62, in 21,000 and 31,000 packets/s. With the data on tmpfs, p50 and p99 were 1.24 and 3.4, and 0.50 and 0.83 at 20,000/s.

| At 400,000/s | p50 | p99 | Worst second's p99 |
|---|---|---|---|
| 3 x 4, in turn with the next row | 1.47, 1.46, 1.35 | 4.5, 2.7, 2.3 | 18.9, 5.6, 3.6 |
| The same, `5851d0f4` | 1.51, 1.05, 1.31 | 2.5, 1.7, 2.2 | 4.1, 2.5, 4.3 |
| 3 x 4, `--separate-sockets` | 1.33, 1.37, 1.44, 1.46 | 2.8, 2.6, 3.2, 3.2 | 6.5, 5.8, 12.7, 10.0 |
| 3 x 8, quiet host | 0.94, 0.89 | 2.5, 2.1 | 6.6, 3.6 |
| 3 x 8, `--separate-sockets` | 1.26 | 5.9 | 8.9 |
| 3 x 8, contended host; the last two are `5851d0f4` | 3.3, 5.5, 7.2 | 10.7, 30.9, 24.6 | 15, 54, 41 |

3 x 4 saturates at 1,200,000/s, and 3 x 8 at 1,300,000 to 1,400,000/s. The order replica's thread is the limit.

### The peer

3 x 8 cores at an MTU of 9,000, in turn, two runs each. Aeron Cluster ran with `--sessions 1 --driver-threading DEDICATED --idle spin` and a synced log.
It has one stage, and no request IDs, digests, authentication or snapshots.

| Requests/s | Our p50 | Its p50 | Our p99 | Its p99 |
|--:|---|---|---|---|
| 400,000 | 0.65, 0.66 | 0.83, 0.83 | 2.1, 1.6 | 1.6, 1.7 |
| 800,000 | 0.91, 0.92 | 0.83, 0.82 | 3.1, 2.8 | 1.8, 1.7 |
| 1,200,000 | 0.91, 1.24 | 1.04, 0.91 | 3.5, 8.9 | 3.5, 2.3 |
| 2,000,000 | | 1.85 | | 6.3 |

It saturates at 2,200,000/s there, and near 400,000/s at an MTU of 1,500. Published, on three machines with their own NVMe disks: Aeron Cluster with syncs has a p99 of
1.03 at 800,000/s, and ultima_cluster reports 3,790,000/s within 1 ms for an echo service in a closed loop (both in PeterKnego/ultima_cluster, `docs/`).

### The stages alone

| ns per request | Order | Risk | A probe with flat arrays: order, risk |
|---|--:|--:|---|
| C2; three runs of the product | 631 | 313 | 100, 59 |
| The same, `5851d0f4` | 347 | 310 | |
| C1, as on one core | 1,802 | 478 | 200, 93 |
| C1 with profiling, as after a restart | 10,444 | 1,689 | 433, 135 |

The probe omits validation, days, controls, fills, output and files, so plan for twice its time. `OrderIdRanges` costs 160 ns, and the conflict lookup 80. Days 2 to 5 take 762 to 1,464.
Counted per request: 60 bytes from the gateway, 25 from the order stage, 4 from the risk stage; 301 through the leader's machine, and 126 to each machine's disk.

### Separate machines

The network is tunnelled through the machines' own cores, at an MTU of 9,000. Its round trip has a p50 of 1.9 and a p99 of 6.3, and a sync takes 0.15 to 0.5.
A request needs three one-way trips and a sync, so the limit is about 3.3 at p50. Processors differ by up to a factor of two.

| Servers | Requests/s | p50 | p99 | Remark |
|---|--:|---|---|---|
| 3 x 8 cores | 400,000 | 15.3, 7.3, 6.6 | 45, 19, 79 | Hosts withheld up to 3.4 of 8 cores from spinning nodes. Saturated at 1,000,000/s |
| 3 x 1 core | 1,300 | 12 to 28 | 20 to 102 | By second. The servers were about 60% busy |
| 3 x 1 core | 50,000 | 58 to 74 | 147 | Saturated at 60,000/s |

**500 machines.** 150 partitions, which are 1,800 nodes, ran on 450 one-core servers in three failure domains, with 3,000,000 accounts.
Each of 50 two-core machines ran one gateway, which sent to all partitions. Steps lasted 15 s. No request was refused, and all 168,000,000 answers were right.

| Requests/s | p50 | p99 | Maximum | Server's idle time: median, and 10th percentile | Gateway's datagrams/s: out, in |
|--:|--:|--:|--:|---|---|
| 400,000 | 24 | 81 | 786 | 29%, 13% | 5,900, 14,600 |
| 800,000 | 43 | 124 | 607 | 19%, 4% | 6,900, 16,800 |
| 1,600,000 | 55 | 141 | 674 | 13%, 1% | 6,800, 16,100 |
| 3,200,000 | 68 | 200 | 789 | 10%, 0% | 6,400, 14,500 |
| 4,800,000 | 80 | 287 | 865 | 6%, 0% | 6,100, 13,700 |

At 400,000/s a server spent 29% in user code, 35% in the kernel, 6% stolen, 29% idle and under 1% waiting for the disk; at 4,800,000/s, 42, 34, 13 and 11%. So twelve times the
load costs a sixth more, and nearly all work is fixed cost. A gateway machine's own process took 0.3 to 0.4 cores, and the tunnel 1.1 at every rate, which appears to be its limit.
The gateways' typical p99 at 400,000/s was 72 for the median one, 84 at the 90th percentile and 98 for the last, so the delay is common to all, and not a tail of machines.

At 400,000/s, 150 servers then lost power at once, and were restarted 25 s later. Nothing was refused, and all 34,000,000 answers were right. The longest delay was 552 around the
failure, and 838 during the rejoin. 39 s after the restart, 8 nodes were not active.

## The first baseline

The baseline is commit `a0db0c906ba5f4c4b01a42ba93310c862c5db7b8`. It is the first on which
`mvn verify` was seen to pass on 2 cores as well. That includes killing all 12 nodes and replaying a
file to get its original decisions.

It is not an untuned reference. The first build that ran end to end, `fd67520`, carried only 186,000
requests/s on 8 cores, so the work in [latency](latency.md) had to come before the baseline.

`benchmarks/run 400000 30` on an 8-core VM with 65,000-byte datagrams, in ms. The runs are of `21a2e11`,
from which the baseline differs only in the FIX and HTTP gateway, packaging, tests and documents. Each
checked 14,000,000 answers and refused nothing.

| Run | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|--:|--:|--:|--:|--:|--:|
| 1 | 21.0 | 69.5 | 87.8 | 109.1 | 95.3 |
| 2 | 13.1 | 52.6 | 68.5 | 82.8 | 71.3 |
| 3 | 12.5 | 46.1 | 57.8 | 69.4 | 60.5 |

Other traffic at that rate, one run of 15 s each, on an earlier commit that still pipelined bursts on
8 cores:

| Traffic | p50 | p99 |
|---|--:|--:|
| `rejections` | 8.3 | 27 |
| `hot-account` | 9.1 | 33 |
| `cancels` | 10.7 | 34 |
| `bursts` | 11.8 | 56 |
| `long-ids` | 16.0 | 65 |
| Standard, with 1,472-byte datagrams | 22.7 | 68 |
| `open-orders` | 18.2 | 107 |
