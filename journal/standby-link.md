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

**Not measured:** 2,000,000/s, and the standby's cost in the primary's p99. Two sites at that rate need more than this machine's 32 cores.
