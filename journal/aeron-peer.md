# Aeron Cluster as the peer

`benchmarks/run-aeron` uses the `ArrivalSchedule`, `Workload` and `LatencyRecorder` of `bench`. All figures
are single runs of Aeron 1.51 on one 8-core VM, with a synced log and 65,504-byte datagrams.

## Tuning at 400,000 requests/s

| Options | p50 (ms) | p99 (ms) |
|---|--:|--:|
| Defaults: the consensus thread runs the driver; short backoff (three runs) | 1.9, 3.4, 1.7 | 7.3, 14.0, 8.7 |
| `--tick-us 200` | 1.9 | 6.7 |
| `--archive-threading INVOKER` | 2.0 | 7.9 |
| `--idle yield` | 1.4 | 11.4 |
| `--driver-threading SHARED` | 4.7 | 50.6 |

Only the last differs by more than the spread of the defaults. With the defaults p99 was 23 ms at 800,000/s
and 39 ms at 1,200,000/s. Offered 2,000,000/s, it decided 907,000/s.

## Failover

The leader gets SIGKILL at 400,000/s. The peer loses the requests in transit, so the harness sends them again.

| Heartbeat timeout | Log buffers | Longest delay |
|---|---|--:|
| 1,000 ms | 16 MiB terms, pre-touched | 2.3 s |
| 200 ms, 100 ms | The same | No stable leader even before the fault |
| 500 ms | 4 MiB terms, sparse | 3.5 s |
| 200 ms (three driver configurations) | The same | 2.6, 3.1, 3.2 s |
| 100 ms | The same | 2.7 s |

A follower must join the log within the heartbeat timeout, and with large pre-touched buffers it reported
"failed to join live log". The sparse runs used `--log-term-length 4m` and these `AERON_JAVA_OPTIONS`:
`-Daeron.term.buffer.sparse.file=true -Daeron.pre.touch.mapped.memory=false -Daeron.rcv.status.message.timeout=10ms`.

The guess that a shorter timeout shortens the failover was wrong. In one traced election with a 200 ms
timeout the ballot took 0.15 s, log replication between the archives 1.2 s, and the follower's replay 0.6 s.

## Emulated servers at an MTU of 1,500

`benchmarks/run-aeron-lan`, offered 400,000 requests/s. Single runs of 5 to 8 s on one 32-core VM.

| Cores per server | Sessions | Options | Decided/s | p50, p99 (ms) |
|--:|--:|---|--:|--:|
| 4 | 20 | `--idle spin` (two runs) | 139,000; 114,000 | |
| 4 | 20 | `--idle yield --driver-threading DEDICATED` | 123,000 | |
| 4 | 20 | `--idle spin --tick-us 200 --ingress-window 512k` | 84,000 | |
| 4 | 20 | `--idle spin --driver-threading SHARED_NETWORK --archive-threading INVOKER` | 157,000 | |
| 8 | 20 | `--idle spin`, without and with a dedicated driver | 100,000; 157,000 | |
| 4 | 1 | `--idle spin`; `--idle backoff` | 226,000; 253,000 | |
| 4 | 1 | `--idle yield --driver-threading DEDICATED` | 400,000 | 2.3, 19.5 |
| 8 | 1 | `--idle spin --driver-threading DEDICATED` | 400,000 | 1.5, 8.6 |

The first guess, too few datagrams per send call, was wrong: `aeron.network.publication.max.messages.per.send=64`
was set in all runs with 20 sessions but the first, and changed nothing. The number of sessions is what matters.
Probably the leader's one sender thread emits a nearly empty datagram per session for each full one of the log;
that was not traced. The comparison therefore gives the peer its best case, the last two rows: all 20 gateways share one session.

## In turn with 0.4.0

One run of 6 s each after 6 s of load, on 3 x 8 cores of a quiet host, with `--sessions 1 --driver-threading DEDICATED --idle spin` and 64 messages per send.

| MTU | Offered per second | Its p50, p99 (ms) | Ours |
|--:|--:|---|---|
| 9,000 | 800,000 | 1.06, 3.7 | 1.25, 4.0; four of the six seconds had a p99 under 2.5 |
| 1,500 | 400,000 | 86, 146; it decided 390,000/s | 1.18, 2.1 |

Offered 3,000,000/s at 9,000 and 1,500,000/s at 1,500, the warm-up's backlog outlasted the timeout of 3 s, so those runs give no rate. No other configuration was tried this time.

## Its highest rate

Single runs of 3 or 4 s after 3 s of load, on 3 x 8. All have the options of this command, which is the fastest at an MTU of 9,000. At 1,500, add `DATAGRAM_BYTES=32768`.

    MTU=9000 AERON_JAVA_OPTIONS=-Daeron.network.publication.max.messages.per.send=64 \
      benchmarks/run-aeron-lan 3 8 2000000 10 --sessions 1 --driver-threading DEDICATED --idle spin

| MTU | Datagram bytes | Further options | Offered/s | Decided/s | p50, p99 (ms) | Host |
|--:|--:|---|--:|--:|---|---|
| 9,000 | 8,960 | | 2,000,000 | 2,000,000 | 1.8, 7.4 | Quiet |
| | 32,768 | | 2,400,000 | 1,760,000 | | Quiet |
| | 8,960 | | 2,600,000 | 1,440,000 | | Contended |
| | 8,960 | `--ingress-window 2m --archive-threading DEDICATED` | 2,600,000 | 1,430,000 | | Contended |
| | 8,960 | The same | 800,000 | 800,000 | 1.2, 5.1 | Quiet |
| 1,500 | 1,472 | | 600,000 | 320,000 | | Partly contended |
| | 1,472 | The window and thread above | 600,000 | 330,000 | | Partly contended |
| | 1,472 | Those, and the default number of messages per send | 400,000 | 360,000 | | Partly contended |
| | 8,192 | | 800,000 | 730,000 | | Quiet |
| | 32,768 | | 1,200,000 | 830,000 | | Quiet |

At 1,500, datagrams that the kernel fragments more than double its rate, because it has no segmentation offload. One lost fragment then loses the whole datagram, which this network does not show.
