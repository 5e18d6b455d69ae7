# A sequencer that is reverted together with its proof

## Problem

With sequencer C down, B was snapshotted, a deposit acknowledged, A killed, and B reverted with its `/dev/shm`.
B and C then served without the deposit, and their view outranked A's log when it returned. All nine replicas had applied it.

## Options

| Option | Verdict |
|---|---|
| Compare the replicas' applied index with the log's length | A paused leader extends the old view's log with other entries, so the lengths can match |
| The leader stamps nothing until the replicas' periodic reports match | Too late: the view is installed by then and outranks A's log, even without a new entry. A resumed process also still holds reports from before the revert |
| Check every quorum of two strictly | A group that has lost one sequencer and two replicas of a stage could never log their replacement |
| Any one contradicting replica stops the group | One memory fault would stop the partition |
| **Ask the replicas with a nonce, before the view is claimed** | Chosen. The request overlaps the sync of the promise |

The first design checked only the new leader. It missed the case without any view change: C was the paused
leader of the view that B remembers, and B's marks commit C's conflicting entries. So a restarted follower checks too,
and first copies the leader's log. `RevertedSequencerScenario` has both cases.

Only order replicas knew the log's digest. Every batch header now carries it.

## Replicas that restart

The evidence was only in memory, so restarting the replicas, as `down` and `up` do, erased it.

| Where to keep it | Verdict |
|---|---|
| The newest snapshot | Up to 10 s old |
| `/dev/shm`, before each batch is applied | Exact, but a system call per batch on the request path, and lost at a reboot |
| The data directory, synced | Its flushes would compete with the log's writes |
| **The data directory, unsynced, every 100 ms from a worker** | Chosen. Any one lost entry reveals the revert, so the file need not be current |

`CRASHED_WITH_REPLICAS` is the scenario's case for it. Accepting a real loss now takes deleting the files, not only a restart.

## The gateway

A status may be arbitrarily old, and the reverted cluster may have a lower view than the gateway has seen, so neither
"the leader lacks my request" nor the view proves a loss. A committed log that is long enough and lacks the request does, at any age.
A short log needs a timeout, which must follow one fixed sequence number: under load, every status is older than the newest reply.

## Reference

[The second design](bugs/bug-reverted-machine.md) replaced the rules above for counting the replicas' answers.

A gateway compares the sequencers' committed state with its own confirmed replies. It closes itself with
`decisions_lost` if the log lacks them although it is long enough, or if a serving leader's log stays too short
for 3 s. The cluster takes no notice of that.
