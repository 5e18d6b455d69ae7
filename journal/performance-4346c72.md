# Performance of `4346c72`

The target is a p99 of at most 3 ms in every second at 400,000 requests/s. On 32 cores the whole run's p99 is
1.6 ms, which is 0.45 times Aeron Cluster's, but every run had a second above 3 ms. On 8 cores the p99 is 9 ms, 1.8 times
Aeron's. Aeron holds a higher rate on both. [The journal](latency.md) has the roofline and what stands in the way.

## Method

```sh
benchmarks/run 400000 60
benchmarks/run-aeron 400000 60 --warmup 10 --tick-us 1    # --tick-us 200 on 8 cores
benchmarks/run-log floor --seconds 20                     # three writers' synchronous writes alone
benchmarks/hops DIR 10                                    # latency by hop, of a running cluster
```

Each run starts a fresh cluster with all defaults on, sends [generated load](../docs/reference/load.md) open loop, and
checks every answer. Latency counts from the intended send time, and a refused request counts as late.
All processes share one AMD EPYC virtual machine and its one disk, on a host with other tenants.
Datagrams are up to 65,000 bytes unless stated. Under load, polling threads spin on both machines.

Aeron Cluster gets the same arrival schedule and syncs its log. It does less: one stage, and no request
IDs, digests, authentication or snapshots. Results published for it on three machines with their own
NVMe disks are far better than those here.

## 400,000 requests/s

Median and range of three runs of 60 s, in ms, with commit `ee9b044` and Aeron Cluster in turn. The rows of the
[baseline](baseline.md#the-first-baseline) and the disk are from other machines of the same kind; on 8 cores the baseline ran for 30 s.

| Machine | System | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|---|---|---|---|---|---|---|
| 32 cores | orderpipe | 0.83 (0.79-0.88) | 1.64 (1.44-1.70) | 3.8 (2.9-6.0) | 14 (11-30) | 7.5 (3.9-22.4) |
| | Aeron Cluster | 1.08 (1.06-1.16) | 3.64 (3.20-3.74) | 6.2 (5.3-6.6) | 13 (12-26) | 6.4 (5.5-21.5) |
| | Baseline | 1.16 (1.09-1.25) | 2.76 (2.69-3.47) | 5.9 (5.8-7.9) | 11 (11-13) | 7.1 (6.3-7.2) |
| | Disk alone | 0.27 | 0.47 | 0.7 | 2.3 | 0.5 |
| 8 cores | orderpipe | 1.58 (1.22-2.25) | 9.0 (5.9-10.0) | 14.9 (9.9-16.4) | 24 (18-28) | 15.6 (10.6-22.4) |
| | Aeron Cluster | 1.49 (1.41-1.53) | 4.9 (4.4-6.8) | 9.8 (9.6-12.3) | 25 (22-27) | 16.9 (15.9-19.3) |
| | Baseline | 12.5-21 | 46-70 | | | |
| | Disk alone, one run | 0.37 | 0.75 | 2.3 | 3.7 | 1.5 |

The table omits three
baseline runs on a contended host, whose p99 was 4.1, 5.8 and 17.7 ms.

Other tenants matter. When the host withheld a quarter of the CPU time, orderpipe's p99 on 32 cores was 15 ms. When it
withheld about half, most runs refused requests. Aeron Cluster degrades far less: on a contended host its p99 was 5 to 18 ms,
where that of an earlier orderpipe build was 53 ms or more.

## Other loads

The earlier commit `7f2ed1c` on 32 cores, for 10 s each, without refusals. A range stands for three runs, and other rows for one.

| Load | p50 (ms) | p99 (ms) | Worst second's p99 (ms) |
|---|--:|--:|--:|
| 100/s | 1.22 | 1.97 | 4.5 |
| 100,000/s | 0.54 | 0.95 | 1.2 |
| 400,000/s, 1,472-byte datagrams | 0.93 | 2.25 (2.15-2.32) | 2.7 (2.3-3.0) |
| 400,000/s, the first second after 10 s at 1/s | 0.91 | 1.94 | |
| 400,000/s, the first second of `bench --warmup 0` after `up` | 0.75 | 42 | |
| 400,000/s, the first second of `replay` after `up`, without bursts | 1.40 | 2.90 | |
| 400,000/s, `hot-account` | 0.74 | 1.33 | 1.7 |
| 400,000/s, `long-ids` | 0.83 | 1.74 | 3.0 |
| 400,000/s, `bursts` | 0.92 | 8.38 | 9.2 |
| 400,000/s, `rejections` | 0.89 | 1.66 | 2.6 |
| 400,000/s, `cancels` | 0.86 | 1.60 | 1.9 |
| 400,000/s, `open-orders` | 0.79 | 1.51 | 2.2 |
| 700,000/s | 0.92 | 2.05 | 2.4 |
| 1,000,000/s | 1.08 | 2.81 (2.74-3.30) | 3.9 (3.3-4.5) |
| 1,500,000/s | 1.44 | 5.05 | 7.8 |
| 1,750,000/s | 3.11 | 10.9 | 13.6 |

`bench --warmup 0` starts with a cold client JVM, whereas `replay` first warms its own up.

| Highest rate held | orderpipe | Aeron Cluster |
|---|--:|--:|
| 32 cores | 1,750,000/s | 2,000,000/s |
| 8 cores, an earlier build | 800,000/s | 2,000,000/s, with a p99 of 567 ms |

![Latency against rate on 8 cores with that build, up to the rate that each system holds](latency-by-rate.png)

On 32 cores, `init`, `status` and `submit` take 0.5 to 0.7 s. The first `up` takes 11 s, and later ones 4 s.

## Separate machines

An earlier build ran on three 8-core machines and a gateway machine, linked by tunnels that are slower than a real network. Three hops
and one synchronous write alone had a p99 of 7 to 51 ms there. [Scaling](../docs/operating/scaling.md) covers several partitions.

| Datagram | MTU | Rate | Result |
|--:|--:|--:|---|
| 8,972 | 9,000 | 400,000/s | Held in 4 of 5 runs, with a p99 of 21 to 95 ms |
| 1,472 | 9,000 | 400,000/s | Held in 4 of 9 runs, with a p99 of 70 to 228 ms |
| 1,472 | 1,500 | 300,000/s | One run [with faults](fault-runs.md#separate-machines): p50 14 ms, p99 62 ms |

## Failover

![Latency on 8 cores at 400,000 requests/s, with the leader killed after 10 s](latency-failover.png)

[Behaviour under faults](../docs/reference/faults.md) has every scenario. Killing Aeron Cluster's leader delayed requests
for 2.3 s at best, with a heartbeat timeout of 1 s.
