# The FIX engine

## Problem

Three faults of `4346c72` had one cause: QuickFIX/J 2.3.1 keeps a session apart from its connection, and
[our filters](front-ends.md) worked around that.

- The logon filter read the first SenderCompID of a Logon and the engine the last, so one client could act as another.
- After an immediate reconnect, the session still belonged to the old connection, or delivered its reports.
- The decoder logged a hex dump of a malformed Logon, past the adapter that masked passwords.

FIX also had a p99 of 20 to 76 ms at 20,000 requests/s, on shared cores. The target is 1 ms above the library, the goal 0.3 ms.

## Measured

Each engine answered a NewOrderSingle with an ExecutionReport at once, without a cluster: one loopback session,
20,000/s open loop, 5 s after 7 s of warm-up, 8 cores, ZGC. The runs alternated. The throwaway program is not committed.

| Engine | p50, us | p99, us | CPU per message, us | Resident MB |
|---|---|---|--:|--:|
| QuickFIX/J 3.0.2, threaded acceptor, FIX 4.4 dictionary of 2.3.1 | 193, 189, 181 | 695, 490, 388 | 61 | 376 |
| Artio 0.175, backoff, no archive | 260, 210, 198 | 3,073, 481, 399 | 111 | 830 |
| Artio, spinning, one run | 62 | 167 | 155 | 829 |
| Philadelphia 2.0.0, blocking | 90, 89, 88 | 258, 247, 248 | 23 | 333 |

Artio's application codecs must be generated, so its runs used Philadelphia's codec. Philadelphia's had no session checks.
Wrong guess: that QuickFIX/J is too slow for the target. It is not, by itself. It would use up the goal, though.

Philadelphia's own framing was tried with bad input: a BodyLength with a non-digit became negative, and
`FIXMessageParser.parse` did not return.

## Only read

| Engine | Finding |
|---|---|
| QuickFIX/J 3.0.2 | Its API still finds sessions in a static registry. The three faults were not tried on it |
| Artio (API only) | Needs an Aeron media driver, a framer thread and a directory. Its core has no TLS class |
| Philadelphia (sources) | No threads and no state beyond a connection. But it checks neither BeginString, CompIDs nor SendingTime, sends a ResendRequest for every message behind a gap, ignores integer overflow, refuses microseconds, and spins on a full socket. Its latest release dates from 2022 |

## Choice

Philadelphia's messages, values, encoder and FIX 4.4 constants, on the thread that also polls the cluster session.
Framing, session rules and the TLS adapter are ours. That is the price: code that QuickFIX/J had provided.
In return there is one parser and no hand-off, and a session cannot outlive its connection. QuickFIX/J remains as the tests'
client, and its dictionary validates our output. It found one defect: MassCancelRejectReason 99 is in the standard, but
does not fit that field's type, so it is omitted.

- **A second Logon** could replace the first session, but FIX says to refuse it. So it waits up to 2 s, while
  Heartbeats make a closed or rebooted peer reset the old connection.
- **A rejection's OrdStatus** needs a second round trip. Keeping reports in order would add that to every report behind it.
- **Sending every order undated** would be the simplest use of the cluster's rule. But a client that repeats yesterday's
  ID and values would then need a second submission, which its cancel could overtake. So only the first submission can execute.
- **The TransactTime limit** is 30 minutes. The 2 minutes of SendingTime would reject orders that a client had queued.

## Speed

The first two series ran while the host withheld CPU time (45% of the demand in the second). The library alone had a
p99 of 14 to 35 ms and FIX 18 to 40 ms, and the drift between runs exceeded their difference. The guess that our spinning client
delayed the disk was wrong: yielding changed nothing. Since then, `benchmarks/run-gateway` runs both at once.

Each variant alone, at 20,000/s for each API, on one build; 5 s after the first 4 s:

| Variant | p50 above the library, us | p99 above the library, us | Worst second's p99 in the first 4 s, ms | Cores |
|---|---|---|---|--:|
| Blocking, cold | 61 | 567 | 65 | 0.9 |
| With a warm-up of 2 s | 48, 68, 60 | 316, 618, 75 | 30 (cold client), 5, 10 | 0.9 |
| Also spinning for 1 ms | 10, 13 | 38, 108 | 4, 17 | 1.0 |
| Chosen: spinning for 0.2 ms. A later build, 9 s after 6 s | 26, 27, 53 | 112, 144, 464 | 30 (cold client), 13, 15 | 1.0 |

The shorter spin stays inactive below 5,000 wake-ups per second. In the last series, the library's own p99 was 4.2 to 4.5 ms,
against 1.0 to 2.2 ms before, so it does not compare the two spin times. The warm-up uses a stand-in for the cluster, and
leaves the library cold. In the contended series, C1 alone and compiling untaken branches did not improve the first second
(91 and 86 ms, against 59 ms by default and 445 ms cold; one run each).

HTTP stays on the JDK's server. On 2 cores it held 5,000/s. In the first contended series, a cold gateway fell seconds behind at
10,000/s, and left requests unanswered at 20,000/s. A parser library on the polling thread would be the next step.

## Bad input

Jazzer ran 173,737 inputs of `scripts/fuzz fix` in 150 s and 261,343 of `http` in 100 s, without a failure. Of 48 rewritten JSON
bodies and client files (byte order marks, encodings, syntax errors), 29 gave the same result, 19 were rejected, and none was misread.

Later, [the store](fix-session-store.md) let a session outlive its connection, and [our own codec](gateway-capacity.md) replaced
Philadelphia's, of which only the constants remain.
