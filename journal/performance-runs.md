# Runs on 32 cores

Every run behind the performance figures, on 32-core AMD EPYC virtual machines with all defaults on. The rows ran in turn, three times,
after a `fallocate` in `/dev/shm` had initialized memory. A latency is **p50/p99/p99.9/maximum/worst second's p99** in ms, with the
number of seconds whose p99 exceeded 3 ms in brackets.

## Layouts: `e0dfd2c4`

    benchmarks/run-lan SERVERS CORES './orderpipe bench $CLUSTER --rate 400000 --seconds 20 --warmup 10 --threads 5' [--partitions 4]
    benchmarks/run-aeron-lan 3 4 400000 20 --warmup 10 --sessions 1 --driver-threading DEDICATED --idle yield

Every orderpipe run in this section's tables passed its check. Aeron Cluster's runs have no check. No run refused a request or left one unanswered.

| Servers | Run 1 | Run 2 | Run 3 | Steal, s |
|---|---|---|---|---|
| **3 of 4 cores** | 1.48/2.61/4.51/7.12/4.30 (5) | 1.34/2.39/4.36/8.69/3.98 (1) | 1.26/2.07/3.84/7.45/3.55 (2) | 3.0, 0.2, 0.2 with the feed |
| The same, `4346c72` | 8.13/18.5/23.2/30.9/24.9 (20) | 5.93/16.6/22.0/29.1/23.2 (20) | 4.88/12.9/16.8/19.7/16.3 (20) | 0.5, 0.1, 0.1 |
| The same, Aeron Cluster | 48.9/286/306/309/308 (20) | 3.35/266/274/275/274 (20) | 1.28/131/142/143/143 (20) | 0.7, 0.1, 0.1 |
| 3 of 8 cores | 0.78/1.61/3.20/5.24/3.58 (1) | 0.68/1.31/2.58/5.21/3.11 (1) | 0.74/1.39/2.05/6.39/3.10 (1) | 6.0, 0.1, 0.2 |
| 12 of 2 cores | 1.53/3.07/7.43/13.1/8.55 (5) | 1.43/3.30/8.63/15.3/9.29 (4) | 1.26/2.46/6.21/8.87/6.53 (5) | 0.3, 0.2, 0.2 |
| The same, 4 partitions | 3.09/12.5/22.5/48.1/26.2 (20) | 1.94/7.86/12.9/28.1/11.2 (20) | 1.82/7.17/12.8/22.5/14.2 (20) | 5.0, 0.6, 1.2 |

An earlier build on another machine had a p99 of 1.6 to 2.2 ms on 12 servers, and 6.8 ms with 4 partitions, after 15 s of warm-up. The difference is not traced.

### The feed

`benchmarks/run-feed $CLUSTER 400000 5 15 --threads 5` followed the first row on its cluster.

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One subscriber | 1.53/2.37/3.26/7.78/2.53 | 1.18/1.80/2.35/4.29/1.98 | 1.29/2.17/5.79/8.44/6.08 |
| That, and a backup | 1.75/4.53/7.67/10.3/6.95 | 1.28/1.98/2.85/6.40/2.48 | 1.36/2.19/3.22/7.47/3.11 |
| Neither | 1.67/3.28/5.44/8.96/5.09 | 1.12/1.87/4.00/9.47/4.59 | 1.18/1.85/2.58/5.75/2.36 |
| The feed's lag | 0.17/0.39/2.04/5.50 | 0.17/0.34/2.54/6.24 | 0.18/0.37/2.10/4.28 |
| Its lag with a backup | 0.20/1.00/2.10/4.05 | 0.17/0.34/0.85/2.24 | 0.17/0.35/0.82/2.81 |
| Backup in MiB; events/s from the history | 57; 1,776,228 | 135; 2,871,313 | 86; 2,560,709 |

### One machine

    ./orderpipe init DIR --test; ./orderpipe up DIR
    ./orderpipe bench DIR --rate 400000 --seconds 60 --warmup 0 --threads 2
    ./orderpipe bench DIR --traffic NAME --rate 400000 --seconds 10 --warmup 4 --threads 2
    ./orderpipe bench DIR --rate 1500000,2000000,2500000 --seconds 4,4,4 --warmup 4 --threads 4

There was no time for a third run. The two had 1.2 and 0.4 s of steal.

| Traffic | Run 1 | Run 2 |
|---|---|---|
| `standard`, 60 s | 0.76/1.53/3.19/7.54/3.74 (2) | 0.73/1.65/5.98/37.4/31.8 (3) |
| The p99 of its first second | 3.6 | 3.0 |
| `silence` | 0.71/5.39/25.9/29.5/10.2 (2) | 0.69/3.79/6.43/10.3/5.86 (2) |
| `bursts` | 1.07/8.30/11.1/13.0/10.5 (10) | 1.04/6.39/7.91/8.94/7.65 (10) |
| `old-cancels` | 0.68/1.36/2.98/7.32/2.36 (0) | 0.73/1.51/3.47/7.55/2.59 (0) |

**The highest rate has no result.** The driver's limit of 170 s for all these commands ended both runs before the last one's verdict, and only
the end of the output was kept. Its last line was the third second at 2,500,000/s. Run 1 decided 2,115,876 requests in it and refused 384,124.
Run 2 decided all, with a p99 of 207 ms. Whether the check was merely unfinished is not known.

## The highest rate: `1521b804`

    benchmarks/run 1500000,2000000,2500000 3,3,3 --warmup 4 --threads 4

The runs alternated with `4346c72` at the first rate, on 32 cores, and all passed their check. A cell has each second's p99 in ms.

| Requests/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1,500,000, `4346c72` | 9.7, 7.3, 5.9 | 5.7, 5.6, 4.4 | 3.5, 4.5, 3.8 |
| 1,500,000 | 5.4, 9.5, 6.6 | 5.6, 6.7, 8.5 | 4.6, 5.3, 4.6 |
| 2,000,000 | 39, 229, 291 | 17, 61, 176 | 11, 19, 9 |
| 2,500,000: refused of 7,500,000 | 1,622,764 | 1,147,676 | 839,481 |

At 1,500,000/s the new code is no faster than the old. At 2,000,000/s the backlog grew in two runs, so that rate is not held.

## Faults, restarts and a cold cache: `cbb55286`

Three emulated 4-core servers at 400,000/s. All runs passed their check, and none refused a request or left one unanswered.
**Run 3 had a contended host,** except in the restarts: 95, 63 and 277 s of steal in its three commands, against at most 0.4 s in all others.

### Faults

    export FAULT_SECONDS=2 RECOVERY_SECONDS=2 WARMUP_SECONDS=3
    RESTART_SECONDS=0 benchmarks/run-leader-faults 3 4 'flap delay20 disk hog jitter pause kill'
    RESTART_SECONDS=7 benchmarks/run-leader-faults 3 4 'none follower-pause-machine pause-replicas follower-kill-machine'

The times of `delay20` and `jitter` include the start of the injector.

| Fault | Run | New views after | Each second's p99 | Maximum | Afterwards | Maximum |
|---|--:|---|---|--:|---|--:|
| `flap` | 1 | | 34.8, 6.2 | 51 | 7.7, 6.6 | 11 |
| | 2 | | 30.2, 2.5 | 42 | 6.0, 2.7 | 8 |
| | 3 | | 117.3, 20.7 | 131 | 20.3, 18.6 | 24 |
| `delay20` | 1 | 267 | 27.9, 8.1 | 40 | 7.1, 5.5 | 13 |
| | 2 | 164 | 17.7, 5.7 | 30 | 5.4, 2.9 | 8 |
| | 3 | 272 | 96.2, 25.5 | 113 | 37.2, 15.5 | 45 |
| `disk` | 1 | 70 | 64.4, 2.3 | 81 | 5.9, 4.8 | 9 |
| | 2 | 843 | 5.7, 1.9 | 12 | 2.2, 3.1 | 5 |
| | 3 | 244 | 41.7, 19.0 | 63 | 10.4, 14.5 | 18 |
| `hog` | 1 | 383 | 12.2, 3.6 | 21 | 2.3, 2.6 | 4 |
| | 2 | 1,189 | 6.9, 7.7 | 13 | 1.9, 1.8 | 3 |
| | 3 | 496; 3,515 | 45.8, 18.2 | 65 | 21.2, 47.7 | 66 |
| `jitter` | 1 | 341; 410 | 102.8, 3.8 | 132 | 6.6, 2.5 | 10 |
| | 2 | 276 | 136.8, 3.2 | 155 | 2.2, 1.6 | 6 |
| | 3 | 333 | 56.5, 15.7 | 73 | 17.5, 13.4 | 23 |
| `pause` | 1 | 42 | 44.2, 2.2 | 58 | 4.9, 2.4 | 7 |
| | 2 | 20 | 11.2, 1.5 | 19 | 4.2, 1.6 | 6 |
| | 3 | 42 | 36.6, 22.4 | 54 | 44.0, 31.2 | 55 |
| `kill` | 1 | 27 | 23.0, 6.3 | 37 | | |
| | 2 | 22 | 10.5, 3.3 | 22 | | |
| | 3 | 62 | 96.4, 19.2 | 118 | | |
| `none` | 1 | | 3.3, 2.4 | 7 | 2.4, 5.1 | 9 |
| | 2 | | 2.2, 2.1 | 5 | 2.9, 2.2 | 5 |
| | 3 | 28 | 111.2, 26.2 | 124 | 298.5, 25.5 | 304 |
| `follower-pause-machine` | 1 | | 5.8, 2.7 | 8 | 8.6, 2.8 | 13 |
| | 2 | | 2.4, 2.1 | 8 | 9.1, 2.0 | 12 |
| | 3 | | 15.7, 15.6 | 20 | 36.2, 13.8 | 44 |
| `pause-replicas` | 1 | | 3.7, 2.4 | 8 | 4.3, 2.5 | 8 |
| | 2 | | 4.2, 4.0 | 7 | 7.9, 2.0 | 10 |
| | 3 | | 186.2, 8.5 | 196 | 17.0, 25.3 | 30 |
| `follower-kill-machine` | 1 | | 2.2, 3.6 | 10 | 8.2, 7.5, 7.7, 9.4, 8.7, 7.5, 6.0 | 13 |
| | 2 | | 2.2, 4.4 | 8 | 2.6, 3.7, 7.7, 5.2, 4.5, 8.7, 3.3 | 12 |
| | 3 | | 10.3, 11.3 | 14 | 11.4, 13.8, 23.3, 83.1, 102.0, 51.7, 28.1 | 109 |

### Restarts

    RECOVERY_SECONDS=9 benchmarks/run-restart 3 4 'kill power empty'

Seconds from `up` until the sequencer, order, risk and reply node were active:

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `kill` | 4.2, 4.8, 3.7, 2.8 | 4.7, 5.0, 3.8, 3.3 | 4.8, 5.9, 3.6, 3.2 |
| `power` | 5.2, 5.9, 3.8, 4.2 | 3.8, 5.4, 4.4, 3.1 | 4.1, 6.0, 4.3, 3.3 |
| `empty` | 4.1, 7.1, 3.3, 3.6 | 4.0, 6.9, 3.4, 2.7 | 3.4, 6.5, 3.6, 3.2 |
| Latency of the whole run | 1.39/7.14/9.68/14.8/9.65 | 1.36/4.41/7.91/13.7/9.53 | 1.25/6.45/9.02/12.8/9.31 |

### The feed, and then a cold cache

Inside one `benchmarks/run-lan 3 4`:

    benchmarks/run-feed $CLUSTER 400000 10 15 --threads 5
    benchmarks/evict-files $CLUSTER/.. '*.data' 1 &
    ./orderpipe bench $CLUSTER --seconds 10 --threads 5 --traffic standard --rate 400000 --warmup 4
    ./orderpipe bench $CLUSTER --seconds 10 --threads 5 --traffic old-cancels --rate 400000 --warmup 6
    ./orderpipe bench $CLUSTER --seconds 10 --threads 5 --traffic cold-retries --rate 500000 --warmup 8

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One subscriber | 1.37/2.35/5.68/9.54/5.89 | 1.34/2.24/4.73/13.9/5.78 | 7.19/53.5/142/152/145 |
| That, and a backup | 1.51/3.55/8.44/13.7/7.63 | 1.35/2.73/5.74/9.62/5.78 | 8.10/19.8/25.8/31.5/24.4 |
| Neither | 1.40/2.23/4.79/10.2/3.55 | 1.20/2.00/3.54/6.51/3.58 | 5.54/13.9/19.2/25.4/19.9 |
| The feed's lag | 0.15/1.01/3.06/5.43 | 0.15/1.60/4.51/6.55 | 0.81/12.9/27.8/33.0 |
| Its lag with a backup | 0.17/1.47/3.84/5.27 | 0.16/1.68/4.90/6.83 | 1.72/125/140/143 |
| Backup in MiB; events/s from the history | 290; 2,208,832 | 430; 2,666,739 | 191; 1,681,504 |
| `standard` | 1.46/2.40/11.8/19.6/11.8 (1) | 1.25/2.06/4.29/8.29/2.87 (0) | 5.00/15.2/25.5/34.9/25.5 (10) |
| `old-cancels` | 1.39/2.27/3.37/5.66/2.52 (0) | 1.18/1.93/2.52/4.02/2.27 (0) | 5.39/17.3/37.5/44.7/37.5 (10) |
| `cold-retries`, the other gateways | 1.31/2.31/4.80/7.95/4.49 (2) | 1.27/2.15/6.81/9.20/6.81 (1) | 2.06/7.72/10.4/14.7/10.4 (6) |
| Its retries/s of the measured seconds that were decided, of 100,000 | 969 | 3,423 | 0 |

The gateway with the cold retries is the exception to the absence of refusals: its queue is full.

## The cost of the fixes since `5851d0f4`

`benchmarks/run-lan 3 4` at 400,000 requests/s for 20 s, alternately, on one 32-core VM. Every run checked 12,000,000
answers and refused none. The columns are in ms.

| Build | p50 | p99 | p99.9 | Worst second's p99 |
|---|---|---|---|---|
| `5851d0f4` | 1.69, 1.35, 1.27 | 5.14, 2.27, 2.08 | 8.6, 4.9, 3.6 | 8.7, 5.3, 3.1 |
| `9908e95c` | 1.58, 1.64, 1.35 | 3.81, 3.08, 2.25 | 17.4, 10.0, 3.4 | 20.7, 11.2, 3.2 |

Both builds became faster from run to run, so three runs do not settle the difference.

A second series, on another VM, was as free of wrong answers and refusals:

| Build | p50 | p99 | p99.9 | Worst second's p99 |
|---|---|---|---|---|
| `5851d0f4` | 1.37, 1.37, 1.43 | 2.10, 2.09, 2.22 | 3.2, 3.0, 3.9 | 3.4, 2.8, 3.6 |
| `e5fbeddf` | 1.42, 1.48, 1.34 | 2.56, 3.06, 2.10 | 7.5, 6.7, 3.6 | 8.6, 6.5, 2.6 |

A third series had no wrong answer. In its first run, `e88ffcc3` [refused 6,686 requests](bugs/bug-index-write-stalls.md) during the warm-up.

| Build | p50 | p99 | p99.9 | Worst second's p99 |
|---|---|---|---|---|
| `5851d0f4` | 1.49, 1.49, 1.52 | 2.30, 2.43, 2.39 | 4.1, 4.3, 3.6 | 3.9, 3.7, 3.3 |
| `e88ffcc3` | 1.75, 1.69, 1.50 | 4.30, 4.05, 3.36 | 7.4, 7.6, 6.6 | 6.7, 6.5, 7.2 |
