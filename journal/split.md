# A split clones a partition, and both logs fork at one record

**Problem.** A cluster could never get another partition. Entries of the request index have no account, so they cannot be moved by range.

## Steps

| Step | Logged in | Effect |
|---|---|---|
| 1. `SplitReserved(attempt, parent, child)` | Partition 0 | The child gets the next partition number. One split runs at a time, so numbers are dense and splits are totally ordered |
| 2. `SplitPrepared(plan)` | The parent | Names the child's hosts and ports at every site. Supervisors find it, and start the child's nodes |
| 3. | | The nodes copy a checkpoint, and follow the parent's log as a standby does. They answer no client. The parent's leader samples the accounts of its requests |
| 4. `SplitCommitted` | Both | The parent logs it once the child of every site has caught up. The boundary is the median of the sample |

Supervisors poll partition 0, so a machine needs no call from the command. The command only logs steps 1 and 2, and waits. `SplitCancelled(attempt)` at the parent ends an attempt before step 4, and so does a data loss.

**The child never copies the parent's `SplitCommitted`.** When that is its next entry, it appends the same bytes with `isChild` set. Both logs share
the records through `forkSequence`, and each has its own `SplitCommitted` at `forkSequence + 1`, in a batch of its own.

## Contract

- **Ranges.** The parent keeps the hashes below the boundary, and the child gets the rest. A group hashes as one account.
- **Order stage.** From the record on, every record that names an account or a group of the other half gets `wrong_partition`, before the index
  lookup. It uses no key, and the result has no sequence number. Commands without an account are executed as before.
- **Risk stage.** It may sweep from the record on, because no half needs the other's state. It divides the firm's budget there.
- **Retries.** Both halves keep the whole index. A decision with a sequence number up to `forkSequence` is the parent's.
- **Map.** `SessionStatus.mapVersion` and `Replies.mapVersion` are the version of the newest split in that partition's log. A client that knows a
  lower one sends `SplitRequest(child)`. A sequencer that knows that split answers `SplitUpdate(split, site)`, with the child's nodes at its own site.
  `SessionStatus.partitionCount` stays the initial count. `cluster.toml` gets one `[[partition]]` per committed split.
- **Sessions.** At the child, each open gateway session continues with its nonce and epoch, the number `forkSequence + 1`, and request number 0.
  Operators' sessions are closed.
- **Timelines.** The child inherits the timeline, its losses, the admission and the lag limit. An ExecID names the partition, so it stays unique.
- **Feed and audit.** The child's record starts at its first checkpoint, before the fork. Rows through `forkSequence` are copies of the parent's, and
  readers skip them. The hash chain continues from the parent's entry with `forkSequence`. The parent's rows include the `wrong_partition` answers.
- **Standby.** The standby's child follows the standby's parent, derives the same record, and is then the standby of the primary's child.
  A promotion can lose a split, as it can any record: it is lost if the parent's new timeline forks at or before its `forkSequence`.

## Differences from the first design

| First design | Counterexample or cost | Now |
|---|---|---|
| The child copies `SplitCommitted`, and is then promoted | It would sweep its own accounts in that batch, so both sides needed a later record to start the sweep | One record, with a side |
| The parent keeps its log until the child has a stable checkpoint | A slow child would fill the parent's disk | The child reads the audit record, and `CheckpointGate` already makes its checkpoints stable locally |
| A crash before the commit discards the child | A change of leader would waste a copy of minutes | Only `--cancel` or a data loss does |
| The command chooses the child's number | Two commands on different machines choose the same one | Partition 0 reserves it |

## What the simulator found

`scripts/simulate --scenario split` kills, pauses and cuts the parent's leader, the child, a gateway and the command at each step. 6 of the first 300 seeds failed:

| Failure | Cause | Fix |
|---|---|---|
| Gateways ignored the child's replies for good | A learner raises its epoch without a record, and a power loss of all its nodes lowered it again. A standby had the same bug | The new leader logs `EpochAdopted` |
| The child never caught up | `CheckpointGate` passed one stable checkpoint per idle tick of 100 ms, and a parent can make more | A waiting learner ticks every 20 ms, and the parent pauses between checkpoints during a split |

`SplitSimulationTest` has a case for each, which fails without the fix. Seeds 1000 to 2099 then passed, with 1,906 splits, 228 cancellations and 402 switchovers.
The scenario has no promotion and no version activation.

## The delay at the fork

Requests for the child's accounts wait from the parent's record until the child has copied up to it, applied its own, and answered. Most of that time
is code that runs for the first time. On one-core servers at 20,000/s, on a busy host:

| Part | Time |
|---|---|
| The child's record follows the parent's | 15-50 ms |
| The child's leader starts to serve | 8-18 ms |
| Its first replies follow | 35-60 ms |
| The risk stage begins its sweep | 25-45 ms cold, 1 ms after `SweepWarmUp` |

`SplitWarmUp` and `SweepWarmUp` run the commit on scratch state beforehand. **Running the node's whole warm-up for 4 s before the child's first checkpoint
did not help,** and was removed: 123-248 ms in 8 splits onto new servers, against 73-203 ms in 10 without it.

**The goal of 100 ms is missed on one-core servers.** `benchmarks/run-split 12 1 RATE SECONDS 8` ran on commit 13de64f5, on a busy host. From the fourth split on, a child starts
on servers that already serve a partition. No split refused a request.

| Requests/s | Longest delay before, ms | Longest delay of each split, ms | Duration of a split |
|--:|--:|---|---|
| 5,000 | 19 | 203, 111, 116, 145, 154, 294, 180. All 975,000 answers matched the model | 15-20 s |
| 20,000 | 19 | 143, 79, 121, 252, 171; then the load's 150 s had ended, without a verdict | 19-31 s |

On two-core servers at 100,000/s (`run-split 6 2 100000 90 3`), the first split took 23 s and delayed a request by 173 ms. The second had not ended about 50 s later,
when the load did.

## Splits under load

That second split took 57 s in a repetition. The child's leader now logs its backlog, and what it has waited for.

| Finding | Change | Effect |
|---|---|---|
| The first machine's copy took 11 s, and failed once, because the parent's next checkpoint deleted a file. Each checkpoint also stops the replay until the child has its own snapshots | During a split, periodic checkpoints are 30 s apart, and the next one follows 1 s after the fork | No failed copy, and 0 ms of waiting for checkpoints in the next five splits |
| The other two machines then copied for 15 s, in chunks of 128 KB, while the first one's nodes ran their warm-up on the parent's cores | Chunks of 1 MB, and no such warm-up | 6 s on shared servers, and 2 s on new ones. Not timed apart |
| A supervisor on a machine without nodes passed a warm-up limit of 0 to all later nodes. The replay runs neither the intake nor the sending of replies, and the first replies took 60 to 480 ms after the first batch | The limit is that of a server. A child's sequencers and reply replicas run the private pipeline for up to 6 s | 8 to 57 ms, with the next row. It gets through only 2,000 to 9,000 requests, and delays the replay by about 4 s |
| The commit came 0.5 s after the catch-up, while the compilers still had the cores, and permitted a stage lag of 90 ms | It needs 1.5 s within 20 ms for the log and 45 ms for the stages | Not timed alone |
| Growing by 2 ms per second, that limit kept a split on an overloaded machine waiting for 45 s | It doubles every 10 s | Not timed alone |

**What limits the duration:** the child starts about 10 s behind, and its new JVMs replay only 2.5 to 4 times as fast as the parent decides. 85% of that time is spent waiting for the stages.
At 400,000/s on 4-core servers it started 5,100,000 records behind, and replayed up to 1,000,000/s.

**Wrong guess: loading classes causes the delay.** At the fork, a replica loaded at most 4 classes, and a sequencer 16, in about 10 ms. Half of those are now linked earlier.

### Every run

No run that printed its counts refused a request. The Xeon's other 16 cores had a load of 60 to 140. The EPYC's vCPUs waited 642 s in 736 s, and its runs precede the doubling limit.

| Machine | Servers | Requests/s | Build | Duration of each split, s | Longest delay of each, ms | Checked |
|---|---|--:|---|---|---|---|
| Xeon | 6 x 2 | 100,000 | Before | 25, 57 | 134, 166 | Yes |
| Xeon | 6 x 2 | 100,000 | First two changes | 22 | 623 | Yes |
| Xeon | 6 x 2 | 100,000 | Also 2 s within the old limits | 22 | 175 | Yes |
| Xeon, tmpfs | 6 x 2 | 100,000 | First four changes | 26 | 116 | Yes |
| EPYC | 12 x 2 | 100,000 | First four changes | 22, 22, 37, 35, 46 | 177, 62, 63, 83, 147 | No result was printed: the load ended during the sixth |
| EPYC | 6 x 4 | 400,000 | First four changes | 1,600,000 records behind after 26 s; it forked only when the load ended, after 30 s | At most 47 before that | No result was printed |
| Xeon, tmpfs | 12 x 1 | 30,000 | All | 24, 23, 22, 26, 27, 28; the load ended during the seventh | 119, 86, 164, 115, 150, 175 | Yes |
| Xeon, tmpfs | 12 x 1 | 50,000 | All | 26, 26, 31, 33, 36, 35, 36 | 145, 58, 94, 170, 134, 184, 174 | Yes, 14,500,000 answers |

**The goal of 100 ms is met in some splits only.** In the three fastest, the child's leader served 12 to 23 ms after the parent's record, and the last gateway had a reply after 44 to 59 ms.
In the 116 ms split, the child's polling threads waited up to 24 ms at a time for a core or for the compiler. One-core servers have no warm-up.
