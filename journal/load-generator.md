# The load generator and the checker

## Problem

A figure counts only if every answer of its run was checked. Fifteen minutes at 400,000 requests/s are
360,000,000 answers, so the history cannot be stored. The generator also shares 8 cores with 12 nodes.

## Design

**A request is a function of seed and number.** Cancels and retries refer to earlier requests by
arithmetic (`KeySpace`). Choosing a cancel's order from the answers would avoid cancels of rejected orders,
but it would make the load depend on the system under test.

**Every order that no cancel names is unaffordable.** With 52% orders and 45% cancels, accepting them all
would leave 25,000,000 orders open after 15 minutes. The other orders run against balances that are only
about one standard deviation above the expected exposure, so some decisions depend on the exact sequence.

**Sorting uses barriers, not gaps.** Control records and other clients take sequence numbers too, so a gap
proves nothing. Merging the gateways' streams fails once a request with an unknown outcome is resubmitted.
Instead the checker notes the highest known sequence number and how many requests were sent by then. When
those are answered, everything up to that sequence number is complete. An answer below it is a violation
of real-time order, which this checks at no extra cost.

**The end of a day is inferred.** An executed request proves its day open at its sequence number, and
`day_closed` proves it closed. So the checker needs no access to the operator's command.

**Latency is recorded on the checker's thread**, in request order. Seconds then complete in order and need
one histogram, and the sender only stores two words per answer.

## Cost

On an 8-core VM where an access beyond the second-level cache takes 170 to 380 ns. "Alone" is a
temporary loop over 12,000,000 requests without a cluster, two or three passes each. Identical code varied
by 30% between runs, so small differences mean nothing.

| Checker and latency recording, per request | Alone |
|---|--:|
| Open orders in a hash table | 349-361 ns |
| Open orders as one bit per request; the value is recomputed | 267-329 ns |
| Also Zipf tables of a few KiB instead of 480 KiB, and accounts prefetched in batches (not measured separately) | 189-227 ns |

Generating and encoding a request alone takes 180 to 220 ns. Beside a busy cluster everything costs about
three times as much as alone:

| Beside 12 nodes, offered 400,000/s, one profile each | Sender | Checker | Decided |
|---|--:|--:|--:|
| First version | 0.69 cores | 0.19 cores | about 210,000/s |
| At 4f04a72, with contiguous gateway queues and faster nodes | 0.70 cores | 0.25 cores | 400,000/s |

Of the sender's 0.70 cores, 0.33 are spent per datagram (kernel, authentication, transport), 0.15 in the
gateway library and 0.13 in the generator.

## What did not help

- The serial collector with huge pages instead of ZGC: the sender stayed at 0.7 cores.
- A tick of 300 us instead of 100 us: the same 0.70 cores and 52,000 to 54,000 datagrams/s, because replies
  wake the sender anyway.
- Copying an ID with one `getChars` call halved the ID check's own samples (85 to 46), but the sender's total
  did not move. It stays because it does not depend on inlining: while the JVM ran with
  `PerMethodTrapLimit=0`, calls of `charAt` and `length` cost 0.4 us per request.

## Checking after the run

A long run whose answers fit in memory is checked after the last one, which frees 0.22 cores while it is
timed. The feared loss of the real-time check was avoidable: the thread that records latencies also notes
how many requests had been sent when each group of answers was known, and the checker replays those
barriers. Such a run no longer stops at its first wrong answer.

## Four million requests a second

At 1,000,000/s, three senders took 1.64 cores. Each computed the gateway of every request, and searched the schedule in every cycle: about a fifth of their time, growing with their number.

- The senders take turns to evaluate 48 requests ahead of time, and publish one bit mask each (`SenderRouting`). Gateways that repeat with a period would be simpler, but change the standard traffic.
- Gateways go to threads by their sampled load, and the schedule is inverted instead of searched. These three were not measured separately.
- A sender that is behind takes 48 requests per gateway and cycle instead of 256 in all. Otherwise its datagrams stay small, and keep it behind.

Six senders with a socket per gateway, against stand-in partitions that accept everything every 400 us, on 16 cores of a busy host. One run each, of 7 s:

| Offered | Gateways | Senders' cores | p50, ms | p99 of each second, ms |
|--:|--:|--:|--:|--:|
| 4,000,000 | 20 | 5.3 | 0.5 | 2.7 to 3.1 |
| 2,000,000 | 200 | 5.9 | 1.0 | 3.0 to 4.2 |
| 4,000,000 | 200 | 6.0 | 2.3 | 7.0 to 12.7 |
| The same with 256 requests per cycle, and three copies of each reply | 200 | Saturated | Over 2,000 | |

The p99 of nearly 3 ms is the generator's own: a burst offers 16,000,000/s for 1 ms, and six threads need about 3 ms more. The rest of the profile is flat, at about 1 us per request, of which the library takes half.

The [model of all rules](trading-model.md) keeps an object per open order, which took the checker to 780 to 925 ns per request on that host. It is now a pipeline of three threads:

| Thread | CPU per request |
|---|--:|
| Latency, retries, order and sorting | 250 ns |
| The requests' values | 120 ns |
| The model | 450 ns |
| The model, loading the accounts, orders and list neighbours of 32 requests together | 360 ns |

So it checks about 2,500,000 standard or 1,100,000 brokerage requests a second while they are sent. Faster runs rely on the history, which holds up to 536,000,000 answers above 1,000,000/s, and otherwise 67,000,000.

## Request files

`replay` must validate a whole file before it sends. Parsing allocates, so the one
parse writes a binary copy that the sender reads. That copy is an external merge
sort, so unsorted files need no more memory.

Validating 4,000,000 rows took 8.6 to 10.4 s with Commons CSV, with the JVM's start. It takes 4.1 to 6.0 s
with a reader that splits whole lines, money parsed without `BigDecimal`, and no sort of sorted rows (not
measured separately). The remaining profile is flat. A test compares the reader with Commons CSV on random
text.

Decoding rows and formatting results once before the start took the first second's p99 at 400,000 rows/s
from 103 and 56 ms to 51 and 31 ms. Later seconds had 6 to 35 ms.

Of 66 spreadsheet variants of a sample file, one was misread silently: a space after each comma became part of
each ID. Padding is now ignored if the header has it. Exponents, thousands separators and title rows are
rejected with their cause; a spreadsheet that writes an exponent has usually rounded the value.

## The design at that time

### Figures

The load is open loop. Latency runs from a request's intended send time until its gateway has the
confirmed decision. A refused or unanswered request counts as late, with the value of `--timeout`
(30 s). The summary of a run of two minutes or more also has a line for each complete minute.
The last line of the output has `key=value` pairs:

| Key | Meaning |
|---|---|
| `p50_us`, `p99_us`, `p999_us`, `max_us` | Latency of all measured requests |
| `worst_second_p99_us` | The highest p99 of the requests that were due in one second |
| `decided_p99_us` | The p99 without refused and unanswered requests |
| `offered_rate`, `achieved_rate` | The highest phase's rate, and decisions per second |
| `decided`, `refused`, `unanswered` | Counts of measured requests |
| `cold_rate`, `cold_p99_micros` | Decisions per second and their p99 for the gateway of `cold-retries`, which the other figures exclude |
| `generator_cores`, `generator_gc_count` | The load generator's CPU use and garbage collections |
| `checked`, `unchecked`, `verdict` | The checker's result, with the warm-up. The exit code is 1 unless the verdict is `pass` |

`benchmarks/plot rates OUTPUT... --output FILE` plots latency against rate from saved output, and
`benchmarks/plot series CSV... --output FILE` plots series files. Both need matplotlib.

### What is checked

The checker shares no decision code with the stages, and fails the run at the first violation. It checks
a run of at least 1,000,000 requests that fits the history after the last answer, so that it takes no CPU time from a
cluster on the same machine. Other runs, and those whose answers could exceed half of the heap, are
checked as they proceed.

| Violation | Meaning |
|---|---|
| `WRONG_DECISION` | An answer differs from that of a plain model, applied in sequence order |
| `INCONSISTENT_RETRY` | An ID was decided twice or forgotten early, a retry got another decision, or an undated one ignored the previous day |
| `GATEWAY_ORDER` | A gateway's requests were not applied in the order sent |
| `SEQUENCE_ORDER` | Two decisions share a sequence number, or one precedes an answer that was checked before it was sent |
| `REFUSED_BUT_APPLIED` | The cluster has a decision for a refused request. Up to 50,000 of them are queried after the run |
| `WRONG_ACCOUNT_STATE` | After the run, an account's balance, exposures or open order count differs from the model's |
| `EMPTY_HISTORY` | No request was decided |

A request with an unknown outcome is resubmitted until it is decided. If its trading day expires
first, later decisions of its account count as `unchecked`. The run fails if a request stays
unresolved for 30 s beyond its timeout, and sending pauses after one has been unresolved for 20 to
40 s.

The model starts from the accounts' current state and follows the trading day and the limit of open orders. It does
not know other clients, kill switches or order limits, so these make a run fail. The generator and
the checker need 16 bytes per unchecked answer, at most 1 GiB (8 GiB above 1,000,000/s), and a quarter of a byte per request.
