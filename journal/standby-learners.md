# A standby site is a whole partition that copies the log

**Problem.** A lost site lost everything since its last backup, and a restored site paid a withdrawal twice. A second site must follow at
full rate, take over within 2 s, and later serve as the child of a [split](split.md).

## What a learner is

| Option | Verdict |
|---|---|
| One process that stores the log and runs the three stages; three of them become a partition | Not built. A promotion would start 12 JVMs and load the state, which takes 5 s with a small state (docs/internals/recovery.md). It also needs a second runtime |
| A 12-node partition with its own log, which renumbers the primary's requests and adds its own control entries | Impossible. Every record takes a sequence number, which is part of a decision, and the reply stage hashes the stream's digest |
| A 12-node partition with the same log, whose control entries the primary logs for it | Not built. A standby could not rewind while the link is down, and a checkpoint that it proposes can be deleted before the proposal returns |
| **A 12-node partition with the same log and no entry of its own** | Chosen. Only its leader differs: `Learner` instead of `Leader`. Replication, recovery, the audit record and the feed are unchanged |

A copied entry keeps the primary's view, which only enters its digest. So both sites have equal digests in the log and in all stages.

## Doing without control entries

| Entry | At a standby |
|---|---|
| `CheckpointStable` | `CheckpointGate` holds it back until it is true locally, with the same digests. That is the comparison, and it keeps every assumption about a stable checkpoint. The hold adds the difference of the two snapshots' durations to the lag |
| `Checkpoint` | The primary's suffice. A replica now skips one that a later one has superseded, because a replay could otherwise skip the awaited one every time |
| `Rewind` | Ignored. The epoch is a maximum that the leader raises, and that the others learn from the replicas' reports. It is logged (`EpochAdopted`) once the site serves. Deriving it from the view would rewind at every failover |
| `MembershipChanged`, `SlotReplaced` | Ignored. A seal readmits all nodes. No spare takes a slot at a standby |

## Roles

The log names both sites (`SiteRegistered`), and a sequencer's snapshot names its own. So a role is a function of the log, and no
configuration can make two primaries. After `SiteSealed`, `SequencerState` accepts only `TimelineStarted`. The standby logs that by itself when it has
copied the seal, so the command may die at any time. A promotion raises the generation by 2 and a switchover by 1, so the promotion of a sealed
site wins against a standby that had started unnoticed.

The sites share the cluster ID, because positions, ExecIDs and backups name it. Datagrams carry the site's ID instead, so a gateway that
has moved rejects the old site's answers. Sessions are in the log, and views are offset by the generation, so a gateway handles a switchover as a
change of leader.

## The block after a data loss

A rejection in the risk stage was the obvious place, and is wrong: it is recorded, so it would use up the key of a withdrawal that the
lost site has paid. The order stage refuses before it inserts the key. `--operators-only` exists because lifting the block for everyone would
let a client's retry overtake the operator's, and be answered as new.
A restore blocks only withdrawals: one that is paid twice cannot be recalled, and a single site must trade again without a further step.

## A long gap

The standby reads the feed, so the audit record covers two trading days. A jump to a newer snapshot was not built. It would leave a gap
in the standby's audit record, a disaster during the jump would find no usable state, and replacing a replicated log needs an agreement of its own.
The cost is the time: at the measured 720,000/s, an hour at 400,000/s takes about 75 minutes ([the link](standby-link.md)).

## Timelines do not replace the audit's proof

The plan was to delete `HistorySelection` once files name their timeline. The counterexample is in
[the bug that added it](bugs/bug-audit-unproved-history.md): when all disks return to an old copy, no node knows of a loss, so nobody starts a
timeline, and the lost and the new rows have the same one. The files of earlier releases have none either. Only the hash chain tells those
apart, and the same holds for the digest in a feed position. So timelines appear as rows, and in ExecIDs, which had nothing else.

## Tests

`scripts/simulate --scenario switchover` has both sites report to the same checkers. `PromotionSimulationTest` checks the invariants across forks, and
that a gateway lists exactly what it lost. `StandbyProcedureTest` follows the manual.

## Details at `5c76bcc3`

Once the lag is under 0.5 s, the primary logs a **seal**, after which it decides nothing. The standby copies that, and starts a new **timeline**.
`east` becomes its standby. Gateways keep their sessions, subscribers keep their positions, and retries get their original decisions. Requests wait for up to 2 s before they are refused.
A client may start from either directory while that site runs. The command is safe to repeat.

**While the sites cannot reach each other, the old primary keeps deciding** for the gateways that reach only it, and those decisions
are lost too. So stop it if you can, or set a limit. Once it hears of the promotion it seals itself, for good. A gateway that has seen the new timeline
accepts no answer of the old one. To use that site again, keep its directory as the record of what was lost, and run `down east`,
`standby west east-2` and `up east-2`. `promote` refuses a site that has heard of its removal or replacement.
