# One datagram for all sessions of a thread

## Problem

Each session had its own socket. With 20 gateways, 60 of a round's 104 datagrams were between gateways and nodes, and
each cost a system call and a tag at both ends. One generator thread could not keep the p99.

## Options

| Option | Assessment |
|---|---|
| Concatenate individually sealed datagrams | Saves the system calls, but no tag and none of the 54 bytes per envelope and tag. Not built |
| One gateway's key carries the others, which delegate to it when they open | Any other holder of that key could act as all of them. Not built |
| Log each session's group, for the reply replicas | Changes a record and two snapshots. Not built |
| **A key derived from all keys of a range of IDs, which nodes learn from its datagrams** | Chosen. One envelope byte, and no change above the transport |

A range was chosen over a bit mask, which needs four bytes for 33 gateways. The replay window is separate for a range and
for its first gateway, whose key could otherwise advance it. Only the first session reports the link's losses: the
sequencers add reports up, and 20 copies of one lost datagram would look like a lossy replica.

When one session sends, the waiting requests of the others leave too. So the coalescing delays need no common timer.

## Measurements

Commit b4b15a6, `benchmarks/run-lan 3 4`, 400,000 requests/s, all answers checked, no refusal. One cluster, runs of 4 s
after 3 s of warm-up, in this order. Such short runs show the p50 well, and the p99 poorly.

| Run | Threads | Variant | p50 (ms) | p99 (ms) | Worst second's p99 (ms) |
|--:|--:|---|--:|--:|--:|
| 1 | 5 | Shared; the first load after the start | 1.26 | 7.6 | 10.0 |
| 2 | 1 | `--separate-sockets` | 2.31 | 6.1 | 8.8 |
| 3 | 1 | **Shared** | 1.18 | 3.6 | 5.3 |
| 4 | 1 | Shared, less work per request | 1.10 | 2.6 | 3.2 |
| 5 | 1 | Shared, a quarter of the coalescing delay, `--tick-us 50` | 1.03 | 12.8 | 35.4 |
| 6 | 1 | `--separate-sockets` | 1.87 | 3.9 | 5.8 |
| 7 | 1 | **Shared** | 0.99 | 2.3 | 4.0 |
| 8 | 1 | As run 4 | 1.19 | 3.5 | 5.4 |
| 9 | 1 | As run 5 | 1.17 | 5.7 | 8.6 |
| 10 | 5 | `--separate-sockets` | 1.85 | 4.8 | 6.4 |
| 11 | 5 | Shared | 1.20 | 4.1 | 6.8 |

Sharing alone halves the p50 with one thread. Twenty separate gateway processes gain nothing from it.

"Less work" is a symbol check in one pass, a cached availability flag, and sending after 256 requests instead of 1,024.
Its effect is below the noise. A shorter coalescing delay gained nothing, and was dropped.

Fourteen earlier runs, on e61bac2, 1b3d992 and aed611e, had a p50 of 17 to 99 ms with or without sharing. The host was later
found to withhold up to half of the CPU time, but steal was not recorded for them. Record it with every run.

In a profile from that period, compiled Java took 48% of the sender thread at 400,000/s, and idle polling most of the rest.
No Java method had over 4.5%, and the hash routines of the tags had 3.6%. So GMAC for gateways was not built.

## Replay

On the same cluster, one run each: 3 rows took 1.3 s, and 5,060,000 rows that were all due at once 13.9 s, with start-up,
validation and warm-up. A profile of the validation has no method over 8%, so the parser was left alone.

## The design at that time

### Gateway ranges

If an envelope's last byte, `extraGatewayCount`, is not 0, its client endpoint stands for that gateway and as
many following ones. The key is `HMAC-SHA256(S, "combination")`, where `S` is the XOR of
`HMAC-SHA256(gateway key, "range share")` over the range. A message of type 97 holds the 2-byte ID of the
gateway that the following messages are from or for; an ID outside the range ends the datagram.

A node answers in the same form once it has received such a datagram from that address. Until then it
addresses single gateways, and the client responds with a datagram that holds only a selector.
