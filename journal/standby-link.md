# Copying the log over a long, lossy link

**Problem.** The goal is 2,000,000 requests/s, or about 76 MB/s, at an 80 ms round trip with 0.1% loss, and under 1 s behind.
One TCP connection with CUBIC carries under 1 MB/s there.

| Option | Verdict |
|---|---|
| A UDP protocol with its own retransmission and pacing | Not built. It needs its own congestion control on a link that others share |
| The live feed's stream | Not built. It is one connection, so every loss delays all later entries |
| **Ranges of the feed over parallel TCP connections, with BBR** | Chosen. `EntryFetcher` reuses the feed's server, authentication and audit files |

## Connections and ranges

A throwaway Python model of the requests and responses ran over `benchmarks/delay_link.c`. Each row is one run on a busy machine.
At first a connection stayed idle until its range had been consumed, so one late range stopped all of them. Now there are twice as many ranges as connections.

| Connections | Range | Idle until consumed | Congestion control | MB/s of 76 offered | Peak lag of each second |
|---|---|---|---|---|---|
| 12 | 2.3 MB | yes | CUBIC | 9 | grows |
| 12 | 2.3 MB | yes | BBR | 62 | grows |
| 24 | 1.2 MB | yes | BBR | 71 | 0.8 to 1.2 s |
| 24 | 0.6 MB | no | BBR | 67 | grows |
| **24** | **1.2 MB** | no | BBR | 74 | 0.3 to 0.9 s |
| 48 | 0.4 MB | no | BBR | 74 | 0.3 to 0.9 s |
| 96 | | no | CUBIC | 64 | grows |

## Real processes

`benchmarks/run-standby 6 2 RATE 12 'alone catch-up follow switchover'` runs both sites on one machine. These single runs used
the first fetcher, with 12 connections, and the same link.

| Rate | Result |
|---|---|
| 20,000/s | Two switchovers refused nothing, and delayed no request by more than 0.33 s |
| 150,000/s | The lag peaked at 0.3 to 1.9 s. The p99 varied more between runs than with the standby |
| 150,000/s | One switchover took 0.17 s from the seal to the timeline. Another took 1.8 s, because the standby changed its leader, and 257,953 requests were refused |
| 400,000/s | The primary was saturated even alone. The lag peaked at 0.6 to 1.9 s. With 4 cores a server, the standby caught up at 820,000/s |

Because of that slow switchover, a gateway now holds requests for up to 2 s during a seal, and the primary seals only after the standby
has passed the last `CheckpointStable`.

Commit 4a6af8e0, with 24 connections, ran once on an idle machine with 32 cores:
`run-standby 6 4 400000 10 'alone catch-up follow switchover switchover follow alone'`. No step refused a request, and every verdict passed.

| Step | Primary's p99 | Result |
|---|---|---|
| alone | 5.4 ms | |
| catch-up | | 2,688,328 records in 3.7 s, or 720,000/s |
| follow | 3.5 ms | The lag peaked at 0.84 s |
| switchover | 436 ms | The longest request took 0.50 s |
| switchover back | 883 ms | The longest request took 0.94 s |
| follow | 138 ms | The lag began at 3.2 s, peaked at 4.2 s, and was under 0.9 s after 7 s. See below |
| alone | 2.0 ms | |

**Not shown:** 2,000,000/s, which needs more than 32 cores for two sites, and a cost under 10% of the p99, which varies more than that without a standby.

## The lag of 4 s

`run-standby 6 4 400000 10 'catch-up follow switchover follow outage follow 7s 800000 follow 400000 6s promote'` ran once, on a host where the vCPUs waited 642 s in 736 s.
No step refused a request, and every answer before the promotion was checked.

| Step | Primary's p99 | Result |
|---|--:|---|
| follow, with new JVMs | 665 ms | The lag peaked at 4.0 s. The standby waited 4.7 s for its stages, 2.9 s for its log, and 1.7 s for checkpoints |
| two switchovers | 313 ms | The longest request took 0.42 s |
| follow | 17.5 ms | The lag peaked at 1.2 s |
| no link | 6.5 ms | 5,380,028 records were then copied in 5.0 s |
| follow | 22.1 ms | The lag peaked at 2.9 s |
| follow at 800,000/s | 820 ms | The lag peaked at 1.8 s. The primary itself was up to 1 s behind its load |
| promote | | The first decision came 1.3 s after the command started |

**The switchover is not the cause.** The same lag and a high p99 came before any switchover, and not after one. In those seconds, polling threads lost up to 35 ms at a time to the host,
and waited up to 47 ms for a core. In the step with 2.9 s, the sequencers' writes to the disk that both sites share took over 1 ms up to 290 times per second, and up to 12 ms.
The earlier run recorded no such causes, so its 4.2 s is explained only by this resemblance. On tmpfs at 150,000/s, the lag after two switchovers peaked at 0.85 s, with a p99 of 7.2 ms.

A standby's replicas delayed their snapshots by up to 0.6 s, as the primary's do to protect answers, while the copy waited for them. They no longer do. That is in all these runs, and was not timed alone.

**A long outage:** after 15 minutes without the link at 10,000/s, the standby caught up by itself in 67 s, on overloaded cores. Half of that was waiting for its 180 checkpoints. An hour was not tried.

**Not shown:** a lag under 1 s above 400,000/s, and a cost under 10% of the p99. Here the standby tripled the p99, but it shares the primary's disk and host.
