# The protocol of the replicated log

## One status message

Viewstamped Replication has separate messages for acknowledgements, suspicions, votes, the start of a
view and recovery, each with its own retry and quorum counter. Here each member repeats its whole
state, and every decision is a function of the three newest statuses. Loss and duplication need no
handling, and a new incarnation discards the votes of the old one by replacing its status. Recovery
and cold start need no protocol of their own beyond the handshake: an unproven member's vote counts
only if all three vote.

## Deviations from the starting design

- **The old tail is not kept until its replacement is durable.** A member truncates an entry as soon
  as the new log is known to lack it. Such an entry cannot be committed. What matters is that the
  member claims the new view only after its copy is durable. This avoids a second tail on disk.
- **Corrupt logs are not merged entry by entry.** A damaged member keeps its intact prefix and reports
  an upper bound of what it lost. With one faulty disk the result is the same. With two, the group
  stops unless the third log reaches one of the bounds, even if a merge could have restored everything.
- **Formatting writes no proof.** Otherwise `format` on a replaced machine would produce a voter that
  denies its acknowledgements. A new cluster therefore needs all three members once.
- Raft's empty entry at the start of a view would have replaced the stored log view. It was rejected
  because every entry is emitted as a batch, and the log cannot make a payload.

## Killed or silent

A timeout short enough for a 30 ms failover fires on a busy machine: without any fault, polling
threads stalled for 150 ms while twelve JVMs compiled. So a late heartbeat first causes a TCP
connection attempt. A refusal proves that the process has ended, and silence alone needs 60 ms or more.
On a saturated 8-core VM the next view was active 39 ms after a kill, of which 4 ms were the view
change. The goal of 30 ms is missed there. The likely cause, not verified, is that the kernel frees a
process's memory before it closes its sockets.

One false suspicion once caused three view changes. The member that had stalled read "I receive
nothing from you" in the new leader's old statuses, and suspected it at once. That statement must now
last for three heartbeats.

## Catch-up was as slow as the stream

The simulator showed no problem, because it charges nothing for CPU time. On a real cluster at
400,000 requests/s (about 28 MB/s), a member with an empty disk copied little more than that rate.

| Change | Result |
|---|---|
| First version | 33 chunks of 1 MiB per second |
| Normal instead of background priority, direct reads (wrong guess) | 30 |
| Reused server threads (wrong guess, as the only cause) | 25 |
| Reused buffers | Caught up in 5 to 6 s, with about 585 chunks |

The profile showed that page faults of five new 1 MiB arrays per chunk took 60% of the CPU time. In the
same runs a lagging member became leader, because the only alternative lagged too, and held the view
for 10 s although a third member had returned. Such a leader now abdicates.

## Planted bugs

Each bug was planted alone. "Random" is the first failing seed of `RandomFaultTest`'s 40.

| Bug | Scenario test | Random |
|---|---|---|
| Commit on one disk | `oneDiskCommitsNothing` and 6 more | 1 |
| The longest log wins | `logOfALaterViewOutranksALongerOne` | 3 (*) |
| Any two voters are a quorum | `groupStopsIfBothCopiesOfAnEntryAreLost` | 16 (*) |
| Every undamaged disk is proven | `unprovenMemberVotesOnlyAfterBothPeersAnswered` | 35 |
| A restarted leader resumes its view | `coldStartLosesNothingWithOneFaultyDisk` | 1 |
| The view is claimed before the copy | `memberThatIsCatchingUpDoesNotOutrankACompleteLog` | 38 (*) |
| The view is claimed before the sync | `memberBecomesActiveOnlyWhenItsCopyIsDurable` (+) | none |
| The promise is published before its sync | `memberThatIsCatchingUpDoesNotOutrankACompleteLog` | 9 |
| Earlier incarnations are not fenced | `MembersTest` (+) | none |
| Commit without comparing logs | `logOfALaterViewOutranksALongerOne` | 3 |
| No merge of tails | `partlyDeliveredEntriesKeepTheirIndexesUpToTheFirstHole` | its branch count |
| Corrupt counts as absent | `corruptEntryIsRememberedAcrossRestarts` | none |

(*) Missed by the first fault schedule, although 2,000 of its seeds had passed. Uniform faults rarely
produce majorities that overlap in one member. The schedule now rotates the isolated member and
injects faults just after a change of state. (+) Written because the bug survived all tests.

## Recovery times of commit 4346c72

All 12 nodes and `orderpipe bench --rate 400000` ran on one 8-core VM and saturated it. The times are
from the nodes' logs; each value is one occurrence.

| Event | Time |
|---|---|
| From `SIGKILL` of the leader to the next leader's active view | 39 ms, 39 ms |
| From `SIGSTOP` of the leader to the same | 75 ms, 71 ms |
| From the restart of a killed member until it has delivered the whole log | 4.3 s, 5.6 s |
| From the start of a member with an empty disk to the same | 6.0 s, about 7 s |

Requests wait longer than the view change lasts. In two runs of `orderpipe chaos --rate 200000` on that
VM, the longest delay was 183 and 220 ms in `leader-killed`, which includes the restart, and 184 and
143 ms in `leader-paused`.

## Commit times of commit 4346c72

    benchmarks/run-log floor --seconds 5                          # the disk under TMPDIR alone
    benchmarks/run-log commit --seconds 10 --retention-mib 1024   # the log without stages

Three runs on an 8-core VM, with all three members on its one disk:

| From, to | p50 (ms) | p99 (ms) |
|---|---|---|
| The start of three synchronous writes, to the end of the second | 0.31-0.35 | 0.58-0.91 |
| A request's arrival, to its commit, at 400,000 requests/s | 0.58-0.61 | 1.7-2.1 |

## The design at that time

The manual has the [current one](../docs/internals/replicated-log.md).

### Commit

The leader of view `v` is the member in slot `v mod 3`. It stamps an entry with an index, its view
and a digest that chains all earlier entries, and sends it to both followers while it writes its
own copy. Each member sends its durable mark (view, index, digest) to both others. An entry is
committed when two members hold it on disk in the same view. Every member concludes that for itself.

The leader starts the next write when its previous write has ended, or when the followers have
committed it first. Requests accumulate meanwhile, and one slow disk delays nothing.

On Linux 5.12 or later, the polling thread submits writes through io_uring. Where that is forbidden,
as in most containers, the node logs this and uses writer threads, which add about 0.2 ms per write.
If a disk has a single queue, worker threads avoid the core that takes its interrupts, provided that
three other cores remain.

Mark, heartbeat, suspicion and vote are fields of one status message, and the newest status replaces
all earlier ones. A member sends it on every change, every 5 ms under load and every 50 ms when idle.
Only the last of the three marks for an entry, which commits nothing, waits for the next status.

### View change

A member enters a later view when it and one peer suspect the leader, or when a peer is already there. If that peer has
left a working view alone, the leader starts a still later view of its own.

| Cause | Detected after |
|---|---|
| The leader's process has ended | A heartbeat is 4 ms late and a TCP connection to the leader is refused |
| The leader is silent, or reports that it receives nothing | A heartbeat is late by twice the greatest recent lateness, from 6 ms to 400 ms. At least 25 ms when idle, and 60 with the `shared` profile or in the first 0.5 s of a view |
| The leader's machine is slow | 0.1 to 2 s |
| The leader's disk is stalled while the followers commit | 100 ms, or when 8 MiB wait for that disk |
| A view is not established or commits nothing, and no member is copying | 400 ms, doubling with each repetition up to 6.4 s, until a view starts faster. At least 1.6 s if the only other member is warming up |
| The leader has restarted, is ejected, is far behind both peers or cannot reach a stage | At once |

Time during which a member itself was not running does not count, except for up to 25 ms per tick if
consecutive ticks are late. The next view is the first whose leader is reachable, has a working disk, is up to
date, and is not ejected, slow or warming up, as far as one exists. A member is warming up for 60 s after it has
started and joined an active group. After a leader's failure, an ejected member is preferred to such a member.

1. Each member syncs its promise of the view, and then publishes it.
2. The new leader takes the best log of a quorum, by (last view whose initial log it held, length).
3. It appends every entry that continues the hash chain from the voters' logs and reorder buffers.
4. Leader and followers claim the view for their log only when their copy is durable. A member
   truncates only entries that the new log lacks.
5. The leader stamps new entries once everything inherited is committed and delivered.

**Boundary of P7.** A committed entry never changes, and only committed entries are [answered](speculation.md). An
uncommitted entry keeps its index if it and all its predecessors have reached a member that takes
part in the view change, on disk or in memory. From the first entry that none of them holds, the
stamps are void and the gateways resend those requests. No hole is filled with an empty entry.

### Repair and state transfer

| The member lacks | It fetches |
|---|---|
| Up to 512 entries in the leader's cache (the newest 16 MiB) | Up to 128 KiB per request, over UDP |
| More, or older, entries | About 1 MiB per request and four requests at a time, over TCP, preferably from the other follower |
| Over 1,024 entries before the stable checkpoint, while both peers work and neither has skipped it | That checkpoint's snapshot, then the entries after it. Until the next one is stable, it depends on its peers for a rewind to the fallback |
| Entries that the donor has trimmed | The donor's base snapshot, then the entries after it |
| An entry that is corrupt when it is read for a replay | That entry, from either peer |

While all running followers have lost an uncommitted entry in the last 5 s, the leader assumes that the network is congested, and
keeps at most 16 entries uncommitted. `log_congestion_events_total` counts these periods. If a follower requests the same
uncommitted entry four times, new entries fit one datagram for the next 5 s.

### Restart and recovery

A restored old disk passes every checksum. So before a member publishes a mark or a promise, it
records it in a *proof* file in memory, outside the data directory.

| At start-up | The member |
|---|---|
| The disk matches the proof (process restart) | Votes at once, but never leads its old view |
| No proof (reboot), or an empty, old or corrupt disk | Is `recovering`: it needs an answer from **both** peers |

A recovering member asks both peers, with a fresh nonce, for its highest incarnation and takes a
higher one. The peers sync it and from then on disregard earlier incarnations. The member then
copies the leader's log, and sends marks once that copy is durable. A quorum for a view change is
two proven members that the [witnesses](bugs/bug-reverted-machine.md) confirm, or all three.
