# Bounding the gateway's memory

## Problem

With 1,000 FIX sessions at 200,000 requests/s, `202164c2` filled a heap of 2 GiB. Only a session had a limit, 16,384 requests of
2.4 KB each, and one cycle read 28 KB from every socket before it looked at the cluster's results again. On 2 shared cores its goodput
fell from 30,000/s to 12,000/s, and the collector took more time than the polling thread.

Other memory grew with the sessions too: 16 MiB of unsent output, 4 MiB behind a sequence gap, 1,024 idle request objects, and
60 KB of buffers even when idle.

## Options

| Option | Verdict |
|---|---|
| Refuse above a global limit | A refusal is parsed, encoded and stored like a decision. At ten times the capacity nothing would be left for decisions |
| Pause all sessions above a global limit | Needs a wait queue, and one busy client stops the others |
| A fixed share per session | 3 requests each with 10,000 sessions, although only one may be busy |
| An equal share among the sessions that have unanswered requests | Chosen |

`RequestQuota` admits a session's first request even above the limit, so a paused session always has an unanswered request, whose
report resumes it. No wait queue exists. The excess stays in the sockets' buffers, where it costs nothing. A request counts once per
512 bytes, because a report repeats its values. With several partitions a pause would delay requests for the healthy ones, so there
each partition has its own quota, and the excess is refused.

The quota alone ended the crash: at 500,000/s offered, the goodput was 56,000/s on the same cores.

The other buffers were then removed or shared. Unsent output is a cursor into the [session's store](fix-session-store.md). A
connection's queues hold at most 12 KB of input and 8 KB plus one message of output, and start empty. The gap queues share 32 MiB.
An HTTP connection runs one request, and its decoder pauses meanwhile.

## Telling the client

A pause is invisible, and looks like a slow cluster. News(B) reaches the application, which by default answers it with a
BusinessMessageReject, and a simple client takes it for a report. A TestRequest is handled by every engine and appears in its log, so
its ID carries the text, at most every 30 s.

## What remains

The sockets' buffers can hold minutes of a lasting overload. A message that has waited for 2 minutes fails the check of SendingTime,
which ends its session.
