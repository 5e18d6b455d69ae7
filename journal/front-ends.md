# FIX and HTTP front ends

This is the first design, on QuickFIX/J. [The FIX engine](fix-engine.md) replaced its FIX side.

## The trading day of a resend

A request's identity includes its trading day, but a FIX message has no such field, and the gateway
that saw the first attempt may be gone. An undated resend after the close would be a second order.

| Option | Why not, or why |
|---|---|
| A custom tag with the day | Fails the stock dictionary, and a client that got no report does not know the day |
| Always search the previous day | ClOrdID counters restart daily, so a new order with yesterday's ID and values would get yesterday's decision. It also adds a round trip to every order |
| Date by TransactTime alone | Free, and equal on all gateways. But a clock that is ahead dates an order from just before the close on the next day |
| TransactTime, and a search for marked resends | Chosen |

The search makes a resend slower than the request behind it, so a cancel could overtake its order.
Searches run concurrently, but each session chains its submissions.

Two cases cannot be decided, and are reported as unknown (`day_changed`, `ambiguous_day`). One gap
remains: a resend without PossResend or PossDupFlag whose TransactTime is in the new day. It is
indistinguishable from a new order that reuses the ID.

HTTP requests have no creation time. Requiring `trading_day` would be exact, but would put a query
before the first curl command. So it is optional, and undated requests always search.

## Refusals

The first plan was a BusinessMessageReject for a refused request. But a refusal says nothing about
earlier attempts, and a client that reads it as final would enter the order again under a new ID.
Every outcome that is not a decision is therefore Pending New or Pending Cancel.

## What QuickFIX/J does not do

Found by reading the sources of 2.3.1. Its decoder buffers any BodyLength. It binds a connection to
a session and resets the sequence numbers before the application sees the password. Its error events
quote whole messages, passwords included. Two MINA filters and a log adapter cover these.

## Speed

With the load generator's JVM options, a new gateway missed 20,000 FIX requests/s: it reached 13,300
and 14,100 in two runs, with a p50 of 5 to 6 s. The guess was QuickFIX/J's cost per message, or its
three thread hand-offs. `perf` showed 80% of the samples in the kernel, mostly in page faults: ZGC
grew the heap to 2.6 GB instead of collecting, and a first touch of a page is slow on these VMs.

A pre-touched heap with a soft maximum of 256 MB, in the gateway and in the benchmark's client, was
the only change. It gave 20,000/s from the first run, and 39,900/s of 40,000 offered.

At 20,000/s FIX then added 5.5 ms to the median. Reports were encoded and written on the client
library's polling thread. With a report thread per session, the p50 was 3.3-3.8 ms instead of
7.6-8.4 ms. That looked like a gain until the library's own p50 turned out to have fallen from 2.1 to
0.9 ms between the two series, which were not alternated. The change is unproven, and not merged.

The three jars of QuickFIX/J and MINA added 9 to 33 ms to the 355 ms of `node --help`.
They are now in `lib/gateway`, on the gateway's class path only.

HTTP uses the JDK's server, which adds no dependency. No other server was tried: a client that needs
a high rate uses FIX or the library.

## Messages behind a sequence gap

QuickFIX/J 2.3.1 queues them without limit, and has no setting for it. Disconnecting at every gap was
not built, because it would break the standard repair by ResendRequest. Instead a filter closes a
connection whose MsgSeqNum is over 16,384 ahead of the expected one, four times the number of messages
that wait without a gap. The speed figures were measured before this filter; its cost is not measured.

## Why HTTP is slow at 10,000/s

On 2 cores of an 8-core VM, one run with 256 connections had a p50 of 1.9 ms and a p99 of 11.5 ms, and 1.7 s while cold.
The JDK's server passes each request from its dispatcher to a virtual thread, which passes it to the polling thread and back.
That took 25,000 context switches per second and 1.44 cores, 58% of it in the kernel, and the threads waited for a core as long
as they ran. No method of ours exceeded 1% of the samples. Only parsing on the polling thread, as for FIX, would change that.

## The library's 4.4 ms

The [last FIX series](fix-engine.md) had a p99 of 4.2 to 4.5 ms for the library itself. Four later runs on a host without steal gave 1.2 to
1.8 ms, whether the cluster was new (1.22, 1.32) or had just served 400,000/s (1.75, 1.27). So cold code was not the cause. The old
series was not repeated; its host or disk is the remaining suspect.
