# The gateway library

## Problem

The library has to say `refused` only when that is certain, hide failovers of up to 1 s, shed an
overload quickly, and send few datagrams. The last three pull against each other.
The durations below are the first choices; `docs/integrating/client-library.md` has the current defaults.

## Refused means never transmitted

A request waits in a backlog, and gets its request number and trading day only at its first
transmission. Everything in the backlog can be refused without leaving a hole in the numbering.
Everything in the window is unknown at worst. A request that timed out stays in the window and is
retransmitted, because the sequencer stamps a session's requests without gaps.

## Overload

| Rule | Result |
|---|---|
| Only a capacity (500,000, over 1 s of the full rate) | By arithmetic, 20 full queues hold 25 s of the full rate. Not built |
| Refuse a queued request after it has waited 600 ms | Built first. It bounds the delay, but would refuse the tail of one large burst, such as a replayed file whose rows all have time 0 |
| Refuse new requests while the oldest queued one has waited 300 ms | Chosen. A burst is admitted whole, and a refusal costs no queue traffic. At k times the capacity the queue holds 0.3 k seconds of work |

The wait is measured on a clock that advances only while replies arrive, so a failover does not count
as overload.

That rule was not enough. Simulator seed 240 had a request timeout of 81 ms and a cluster that decided
17,000 requests/s. After an outage the caller retried every unknown request. Each retry queued behind
timed-out requests in the window, timed out, and was retried: 178,000 records were logged for about
3,000 requests, and the run had not recovered after 10 s. The backlog was short, so the delay rule never
fired. Now the library also refuses new requests while a timed-out one is unanswered. The same seed
passes with that one change.

## Pauses of the gateway itself

"No progress for 1 s" and "no sequencer responded for 0.5 s" are sums of capped timer intervals, not
differences of clock readings. Otherwise a long collection pause of the application would refuse the
whole backlog of a healthy cluster.

## Coalescing

With nothing unanswered a request leaves at once. Otherwise the gateway sends every 500 us, but
4 to 8 times per smoothed round trip (`overload.md`), or when a datagram is full. A busier cluster has a longer
round trip, and so receives fewer and larger datagrams. The leader does not acknowledge each datagram:
the reply is the acknowledgement, and after three round trips without one (at least 5 ms) the gateway
probes the sequencers and sends a NAK to the reply replicas.

Decisions are reported in request order, although a later one may be confirmed first. A front end can
then never report a cancel before its order.

## Wrong guess: pooled request objects

The first version kept each pending request in a pooled object, on the assumption that a LIFO pool stays
in the cache. Under a backlog it does not, and the gateway then never caught up. Commit 3290502 replaced
the objects by contiguous chunks, which later became [batches](reply-path.md).

## Both APIs

`ClientApiBenchmark` at commit 22ecb4d: one gateway, closed loop, deposits, 12 nodes and the client on one
8-core VM, 65,000-byte datagrams. Ranges of three alternating 3 s runs; the machine slowed down in the
third.

| API | Outstanding | Requests/s | p50 (ms) | p99 (ms) | Bytes allocated per request |
|---|--:|--:|--:|--:|--:|
| `Gateway` | 4,096 | 489,000-598,000 | 6.1-7.6 | 12.8-14.8 | 1 |
| `GatewayClient` | 4,096 | 395,000-440,000 | 8.3-9.4 | 19.0-19.7 | 395 |
| `Gateway` | 64 | 25,000-40,000 | 1.4-2.2 | 3.6-6.3 | 6-7 |
| `GatewayClient` | 64 | 20,000-36,000 | 1.5-2.6 | 4.3-10.2 | 401 |
| `Gateway` | 1 | 375-919 | 1.0-2.4 | 2.8-7.3 | 332-405 |
| `GatewayClient` | 1 | 413-590 | 1.4-2.0 | 4.8-7.1 | 796-818 |

`Gateway`'s allocation follows the number of datagrams, not of requests. Its source was not traced.

Before release 4346c72, the same benchmark gave 850,000-1,052,000 requests/s at 306-395 ns of CPU time each for `Gateway`,
and 677,000-788,000 at 865-1,191 ns for `GatewayClient`. With one outstanding request the p50 was 0.39-0.58 ms.

## The design at that time

### Sessions

An idle session probes its sequencers every 20 ms times the partition count, from 0.4 s (1 s with 100
gateways) to 10 s. If the sequencers fail between two probes, refusals begin 0.5 to 0.9 s after the next
request. After two unanswered probes, and at least 20 ms, requests go through a follower.

Each gateway beyond 20 in `cluster.toml` lengthens the interval of a session's repair messages by 3 ms, up
to 240 ms, so that a slow partition is not flooded. Configure no more gateways than you need.
