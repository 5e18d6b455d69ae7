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

## The design at that time

[The second design](bugs/bug-reverted-machine.md) replaced the rules above for counting the replicas' answers.

A gateway compares the sequencers' committed state with its own confirmed replies. It closes itself with
`decisions_lost` if the log lacks them although it is long enough, or if a serving leader's log stays too short
for 3 s. The cluster takes no notice of that.

## Details at `5c76bcc3`

### Reverted machines

The snapshot of a virtual machine reverts the proof together with the disk. So each replica is a **witness**: it tells
the sequencers the newest entry that it knows to be committed, and keeps that entry in `data/NAME/witness`. A log that lacks the
entry of any witness does not serve. It also reports its last entry before each silence of 100 ms, until a leader has compared that.
Entries that the log has already trimmed cannot be compared.

A witness is *stale* after its start, and after a pause or a forward step of its clock of over 2 s, until a serving
leader has confirmed it. That normally takes 0.1 s. A sequencer that was paused or cut off for over 1 s joins its view
again, as after a restart. If a peer remembers a restart or pause that the sequencer has forgotten, it recovers from
both peers, as after a reboot.

| Sequencers that start a view | They also need |
|---|---|
| All three | Nothing |
| Two | Two witnesses of one stage that are not stale |
| Two, of which one was restarted, paused or cut off | The same, and the clocks of those witnesses must agree within 2 s |

So the crash of one machine, and then a restart or pause of another sequencer, needs no operator if the two
remaining clocks agree. **But while one of
three machines is down, a restart or long pause of all nodes of another stops the partition,** until the first machine
returns or you trust the disks. No node can tell that from a revert.

One revert leaves no trace on any running node. It takes all of these at once:

- The machine resumes from a memory snapshot, together with one replica of each stage.
- The third sequencer's machine has missed the lost entries, and the machine that holds them is down.
- The snapshot is less than 2 s old, or the third machine's clock is behind by as much as the resumed one.

Only a gateway that received a lost decision then notices, and stops with `decisions_lost`.
