# Storing FIX sessions

## Problem

Every Logon had to have sequence number 1, so QuickFIX/J with its default settings logged on once and was then refused. A report
that was written to a dying connection was lost, and so was a request that the gateway had read but not answered when it was killed.
The store must survive SIGKILL, serve 10,000 sessions, and add no system call per request.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A file per session, written before each send | One more system call per request, and 10,000 descriptors |
| One log for all sessions, written once per cycle | 1 GiB lasts 40 s at 100,000/s, so a busy client evicts the reports of an absent one. Preventing that needs compaction and an index |
| Write behind, and skip numbers after every kill | No disk on the path, but each kill loses the last reports and leaves a huge gap |
| One mapped ring per client | Chosen. No index, no compaction, no descriptor, and a bound per client |

## Rules

- The stored inbound number is that of the oldest unanswered request. After a kill, the gateway asks for everything from there, and
  the cluster repeats the decisions. A report that had overtaken an older request is sent twice, with PossResend.
- That gap can exceed any fixed limit, so the Logout at a gap of 16,384 is gone.
- The ring's state has two slots, and one write switches between them, so a kill at any instruction leaves a valid store.
- A file grows by written zeros, 32 KiB at a time, because a page fault in a hole of a full disk is SIGBUS. If it cannot grow, the
  ring wraps early. Each store starts at its own offset, or sessions with equal traffic would all fault in the same millisecond.
- Nothing is synced while serving. A state file has the boot ID, so a crash of the machine is detected. The gateway then discards the
  messages and skips 2^24 numbers, because a number that is too low locks an engine out, whereas a gap is repaired.
- Number 1 without ResetSeqNumFlag is a reset. FIX prescribes a Logout, but the gateway has no session schedule, an engine with a
  daily one logs on that way each morning, and earlier releases accepted it.

FIX 4.2 is a mapping of codes in the encoder, so the order layer knows only 4.4.

## Checked

`GatewayRestartTest` sends 16,000 orders from an unmodified, validating QuickFIX/J initiator through three kills and one SIGTERM, in
each version. The application never resends. Every order gets its decision, and is open exactly once. A crash of the machine is only
simulated, by another boot ID.
