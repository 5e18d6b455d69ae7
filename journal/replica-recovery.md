# Recovery of stage replicas

All figures are from one 8-core VM that ran the 12 nodes and the load generator, with 65,000-byte
datagrams and every answer checked. Each is one run unless a list is given.

## One path for start, rejoin and rewind

The plan had two mechanisms: a rejoin from a peer's fresh snapshot, and a rewind to the stable
checkpoint. A rejoin needs a snapshot whose digest two peers computed, and that is the definition of
a stable checkpoint. So a replica only ever recovers from the stable checkpoint (`Recovery`), and the
sequencer decides whether to make a newer one stable or to replay the log. On the replica's side a
rewind is one `DiscardCause`, not a class. The price is a wasted first load when the stable checkpoint
is older than the rings; its transfer is the bulk copy of the immutable files.

- **Falling off the ring does not discard the state.** That verdict rests on a timeout when a sender
  is silent, so it can be wrong. The state is kept until a later checkpoint is stable.
- **An attempt is never cancelled.** A checkpoint's identity does not depend on the epoch, so a
  transfer stays useful across rewinds. The donor has no session that could be left open.
- **"Keep the newest N snapshots" is unsafe.** A replica may not have heard that the checkpoint it
  reported became stable. `Retention` deletes one only when the known commit index covers a later one.
- **Files are not verified before a load,** because a day's index is tens of gigabytes. After a failed
  load all of them are, so that one transfer replaces every corrupt file.

## Corruption that a load does not read

[Seed 314,726](simulator.md) left a replica live with two corrupt pages. Nothing would ever have read them, so a
second disk loss, however much later, destroyed the last usable copy.

| Option | Verdict |
|---|---|
| Verify all files before the load | 25 GB take 50 s at 500 MB/s, and a restart has 10 s |
| Report no checkpoint until all files are verified | The first plan. After a power loss no checkpoint would become stable for over 13 minutes, so the log would grow and no replica could rejoin. It also protects no copy: every unverified file comes from a checkpoint that was already stable |
| **Verify in the background after the load, and slowly every hour** | Chosen. The exposure ends with the pass, and `status` shows it |
| Replace the file under the running state | Not built: every open reader would have to be reopened, for a rare event. The replica recovers instead |
| The donor hashes each file before it serves it | Doubles the reads of every transfer. Instead the receiver, which has the hash anyway, tells the donors of a mismatch |
| **Ask a donor for files by hash, not by manifest** | Chosen. Runs and pages are equal on all replicas, so a peer that skipped the checkpoint has nearly all of them |

The simulator's fault model is unchanged: it damages a second disk as soon as the first node has caught up, without
waiting for the pass. Its stores are so small that a pass takes milliseconds.

`RejoinTest`'s donor crash failed on 2 of 12 other seeds. Since four streams fetch its four files at once, the crashed
donor had sometimes sent its last chunk, and no transfer failed. The test now leaves more files than streams, and
requires that the second transfer fetches exactly the missing ones.

## Transfer speed

At full load an order replica with an empty disk never rejoined. It fetched about 20 MB/s, while its
peers' index grew by about 12 MB/s, and the buffers covered only 4 s of the stream. The simulator
could not show this, since it charges no CPU time.

The first guesses, the MAC and the sync every 256 KiB, were wrong. Stack samples and `perf` showed
page faults: each chunk was copied through six new arrays, and a fresh page is expensive on this VM.

| Change, cumulative | Idle cluster, fetch and load | Saturated cluster, order replica with a 380 MB directory | Saturated, risk replica of about 32 MB |
|---|---|---|---|
| None | 545 MB unfinished after 13 s | Unfinished after 35 s | 4 to 6 s (size not recorded) |
| Reused buffers and server threads; receive window from 32 to 256 MiB | 558 MB in 8.6 s; 1.1 GB in 15.2 s | 9.7 s, then a second round of 2.7 s | 2.8 s |
| 1 MiB chunks, limit from 128 to 256 MiB/s, worker no longer at nice 10 | 1.1 GB in 11.0 s | 5.6 s, one round | 1.3 s |

The changes within a row were not measured separately. The window has no effect on an idle cluster.

## Fault scenarios

`benchmarks/run-faults` at cf1d6e2 and 558fcbe. Every run passed the checker. At 400,000 requests/s
the machine was close to saturation without any fault (p99 74 ms), and a restarted JVM's compiler and
catch-up took it beyond.

| Scenario | 400,000/s | Refused | 200,000/s | Refused |
|---|---|--:|---|--:|
| `rejoin` | active after 4.5, 6.0, 5.7, 6.3 s | 134,318 to 932,570 | 6.7 s | 0 |
| `replicas-killed` | 18.8 s | 25,095 | 9.7 s | 0 |
| `replicas-paused` | 7.0 s | 41,073 | 0.3 s | 0 |
| `disk-empty` | 20.4 s | 0 | | |
| `disk-corrupt`, `disk-old` | | | 11.3 s, 10.8 s | 0 |
| `wrong-decision-order` | ejected after 0.27 s, active after 5.9 s | 1,066,585 | | |
| `majority-lost-order` | resumed after 6.9 s | as designed | | |
| `power-loss-all` | resumed after 17.2 s | as designed | | |

Most of a rejoin is now the catch-up, in a cold JVM that barely outruns the stream. A rewind is
dominated by the replay of up to 4,000,000 requests.

## Cost of the per-request digest

`BatchApplier` and all byte hashing, that of batches included, take 2.9 to 3.1% of the machine at
400,000 requests/s. The batch digest covers the output anyway, so I tried leaving the output record
out of the per-request digest. In three alternating profiles, byte hashing fell from 1.46, 1.37 and
1.48% to 1.04, 1.02 and 1.04%: about 9 ns per record. Rejected, because a checker could then no
longer find a wrong output at its exact sequence number.

## Rejoin over a slow network

The [independent check](independent-check.md) failed because nodes rejoined too slowly between machines.
`benchmarks/run-slow-rejoin 400` reproduces that on one VM: three network namespaces with 400 Mbit/s each,
75,000 requests/s after 8,000,000 earlier ones. Times are in seconds until all 12 nodes are active; after a
restart they include about 3 s for `up` and the JVMs. Each row is one run, and also contains the speed work
that was merged in between, so the changes were not measured alone.

| Change, cumulative | Killed 5 s | Paused 5 s | Empty | Refused |
|---|--:|--:|--:|---|
| None | 29.9 | 17.4 | 21.3, after the load had ended | 77,797 in the whole run |
| New checkpoint first; both donors; reused connections; log gaps over TCP; no probation for a backlog | 14.8 | 13.2 | 23.7 | 97,380 in the whole run |
| NAK timeout follows the response time; smaller index files | 11.7 | 8.1 | 24.8 | 0 |
| Recent checkpoint reused; parallel chunks; backlog's output withheld | 12.4 | 4.5 | 20.4 | About 42,000 during the rejoins |
| Recovery yields to congestion | 15.2 | 4.9 | 19.6 | 0 |

In the second and third rows the load ended up to 5 s before the empty machine was active.
The fourth row's run refused another 50,000 in its cold start; the first two rows do not separate those. What remains is
mostly bandwidth: the live stream leaves about 17 MB/s of this link.

| Cause | Evidence | Fix |
|---|---|---|
| The first load was wasted, because the stable checkpoint had left the rings | The replica's log | Ask for a new checkpoint before loading |
| One TCP connection per 1 MiB, one at a time | An idle cluster needed 15 s for a copy that the link carries in about 5 s | Reuse connections; two per donor |
| The last 16 MiB of a log gap came by datagram, 128 KiB per round trip, from the leader | The paused sequencer was the last node to return | TCP for gaps over 512 entries |
| Probation for "lag" and "loss" | [failure-detection.md](failure-detection.md) | |
| A corrupt disk is found one cold file at a time, with a recovery for each | Code reading | One damaged snapshot triggers the verification of all files |

A long copy now runs in rounds, like the live migration of a virtual machine, and only the last round is loaded.

Wrong guesses:

- **"Always ask for a new checkpoint."** With millions of open orders the risk snapshot is one file of over 100 MB,
  which every checkpoint rewrites. On separate machines that replica waited 2 s, fetched for 5.5 s, waited 3 s and fetched
  everything again. The risk stage now has no second round, a checkpoint within half of the upstream ring is
  used as it is, and the chunks of one file travel in parallel.
- **"Faster is always better."** The faster transfers and repairs filled the leader's uplink, and requests were
  delayed for over 500 ms and refused. A fixed limit cannot suit both 400 Mbit/s and 10 Gbit/s, and the
  joining replica cannot see that queue. The leader sees its effect, so it sends the signal. A sequencer's
  log transfer does not react to it; it is one stream, and avoids the leader.

Not built: serving before the cold index files are local. The time to become active would no longer depend on the index
size, but old retries would need remote reads, and an "active" replica would depend on its peers. Also not built:
stopping the live stream during the first round, which would free about 10 MB/s here.

## The design at that time

### Checkpoints

A checkpoint is a log entry at which every node takes a snapshot. The leader issues one after `checkpoint_interval_requests` requests,
after 10 s in which anything was logged, and when a rejoining replica needs a newer one. A new cluster takes its first one
within 50,000 requests.

It becomes **stable** when two nodes of every group hold it with equal digests, and each stage's input digest equals the output digest
of the stage before. A checkpoint that is not stable after 8 s is superseded, and the next one gets twice the time, up to 64 s. The log
is kept from the stable checkpoint before last.

### Recovery

1. The replica waits for a sequencer to name the epoch, the checkpoints and their digests, so an old disk cannot mislead it.
   Meanwhile it **preloads** the risk rows or index locators of its newest local snapshot.
2. It buffers the live stream, and [selects a checkpoint](#checkpoint-selection). While it waits for a new one, it fetches the stable one's files.
3. It fetches the files that it lacks from its peers, retrying every 200 ms.
4. It loads the files that it has not preloaded, recomputes the state hash, and compares that with the manifest's.
5. It applies the stream from there, and requests the batches that it has not buffered.

Until step 5, an order replica has its code compiled on a scratch state.
After a transfer that takes 4 s or outlasts the upstream rings it returns to step 2, as long as each takes at most half as long as the last.

| Reported state | Meaning |
|---|---|
| `LOADING`, `CATCHING_UP` | Steps 1 to 4, and step 5 |
| `LIVE` | It has come within 100 ms of the stream, and counts toward availability |
| `EMPTY` | It needs a newer checkpoint, so the leader starts a rejoin or a rewind |

**Rejoin.** While the stage has two working replicas, the leader appends a new checkpoint. Requests are answered throughout.

**Rewind.** With fewer, a copy of the survivor's state would make one computation count twice. So the leader opens a new epoch: all nine
replicas return to the stable checkpoint, and the sequencers replay the log. New requests are refused meanwhile. If no replica of some stage can load
that checkpoint, the next epoch starts from the fallback.

A replica that is paused or loses packets keeps its state. It discards it, and counts `replica_discards_CAUSE_total`, in these cases:

| Cause | Event |
|---|---|
| `fell_off_ring` | Its next batch has left the upstream rings, and a later checkpoint is stable |
| `rewind` | A new epoch begins |
| `diverged`, `outvoted_input` | Its digest, or the copy that it consumed, is outvoted |
| `corrupt_state` | Its memory, a file or the stable manifest is [corrupt](#verification-of-stored-files) |
| `disk_failure` | A read, or a write outside a snapshot, fails |

### Checkpoint selection

The first matching row applies.

| Situation | Checkpoint |
|---|---|
| No announcement or batch arrives within 400 ms of the start | The newest local one. It is discarded unless it is then named as stable |
| The partition is unavailable, or a request has gone unanswered for 5 s | The stable one |
| The stable one is at most 256 batches old | That one |
| Otherwise | The next one, on request. An order replica needs only its two peers to hold it, because its input is the committed log |

A replica that did not load the stable checkpoint may have lost one of its two copies. So it stays `CATCHING_UP` until
a later one is stable, or the partition is unavailable.

### Rewind

A replica without state loads the stable checkpoint and catches up from its upstream group's retransmission rings. If the rings no
longer reach back that far, it needs a newer checkpoint, which takes two working peers. Without them the leader opens a new **epoch**:
all nine replicas load the stable checkpoint, and the sequencers replay the log from there. Requests are refused until two replicas
of each stage have caught up.

| Situation | Result |
|---|---|
| Two replicas of a stage are paused or cut off | No rewind. The partition resumes when one returns. |
| A replica needs a newer checkpoint, and a peer needs one too, is silent, or has not advanced for 2 s | Rewind |
| Two replicas disagree for 1 s, and the third does not decide between them | Rewind |
| After a rewind, no running replica of a stage can obtain the stable checkpoint | Rewinds alternate between it and the one before, until one loads |

If all copies of both checkpoints of a stage are lost, the partition stays unavailable.

### Transfer

The replica pulls files from both peers over authenticated TCP, at up to 256 MiB/s. Files are addressed by their hash and verified on arrival, so a peer that lacks the
checkpoint still supplies those that it has. Completed files survive a change of donor, a newer checkpoint and a restart.

Between machines the recovery yields to the live stream. While requests queue for over 35 ms, the replica halves its rate and pauses, for at most
half of the time. The rate stays above 8 MiB/s and 100 bytes per live request, so the copy outruns the growth of the state.

### Verification of stored files

A file that is corrupt, or unreadable twice in a second, is deleted, and the replica recovers.

| When | What | Rate |
|---|---|---|
| A load or preload | The hash of every file that it uses, but only the footers of index runs and decision pages | |
| A lookup | The block's checksum | |
| After the catch-up | Each file that this process has neither written nor read in full | 32 MB/s: 13 minutes for 25 GB |
| An hour after each pass | Each file of the newest snapshot | 4 MiB/s |
| A copy does not match its hash | That file, on its donors | |
| Every 10 s | The stable manifest, and that none of its files was deleted | |

During the first pass `status` shows `files to verify: N`. Wait for that to end before you erase another disk of the same stage.

### Metrics

| Name, after `replica_` | Meaning |
|---|---|
| `applied_sequence`, `applied_batches_total` | Progress |
| `{receive,apply,send}_latency_microseconds` | Histograms from the sequencer's stamp to that step, including any clock offset. `benchmarks/hops DIR SECONDS` prints them |
| `{,skipped_,failed_}checkpoints_total` | Checkpoints by result |
| `checkpoint_duration_microseconds`, `checkpoint_timestamp_seconds` | The last checkpoint's duration, with the wait for this replica's turn, and its Unix time |
| `snapshot_{transfers,failed_transfers,fetched_bytes}_total` | As the joining replica |
| `snapshot_{served_bytes,failed_requests}_total` | As a donor |
| `corrupt_snapshots_total`, `failed_recoveries_total` | Loads that failed although all files existed, and attempts in which all sources failed |
| `unverified_files`, `scrub_{passes,failures}_total` | The verification passes |

## Details at `5c76bcc3`

### Checkpoints

A **checkpoint** is a log entry at which every node takes a snapshot in the background. The
leader issues one every 5 s while anything is logged, or sooner after `checkpoint_interval_requests`. It becomes
**stable** when two nodes of every group hold it with equal digests. Replicas keep the last two stable checkpoints, and
the log is kept from the older one, so it grows while none becomes stable.

Replicas also keep the last two checkpoints that an absent sequencer knew, so that its log stays
usable if the other two are destroyed. A replica deletes those once its free
space falls below twice `min_free_disk_mib`.

### Rejoin and rewind

A replica that was only paused keeps its state, and catches up from the retransmission rings of the group before it.

A restarted replica **rejoins** while its two peers keep answering. It reads its local snapshot while the leader issues
a new checkpoint, fetches the missing files from both peers, verifies the state, and applies the stream that it has
buffered. The transfer takes up to 256 MiB/s, and slows down while requests queue. Until it is readmitted, the replica gets
one coalesced copy of the stream, as a sequencer does while it is over 256 entries behind. The replica defers large index merges, and is live only once it holds the stable checkpoint or a newer one is stable.

With fewer than two working replicas, copying the survivor would make one computation count twice. So the leader
**rewinds**: all nine replicas load the stable checkpoint, and the sequencers replay up to one checkpoint interval.
Requests are refused meanwhile.

### Verification of stored files

A load checks only the footers of old index and decision files, and each lookup checks the block that it reads. After
catching up, or in an outage, a replica verifies those files at up to 250 MB/s, and again at 4 MiB/s an hour after each pass. It fetches a
file from a peer if that is corrupt, missing, or unreadable twice within a second. An unreadable file is kept until then,
and is tried again if no peer has it. A replica whose data directory disappears exits, and its supervisor restarts it.
So does one that has free space but could write no checkpoint for 15 s, once both peers have stored another. It does not start
while it cannot write a file, so a spare takes its slot.

During the first pass the replica serves requests, and `status` shows `files to verify: N`. It is `recovering` meanwhile, unless
both peers hold the stable checkpoint and have verified it. So you can erase one disk of a stage whenever all three replicas are
`active`. Moves wait for the verification by themselves.

### Full disks

New orders are refused once two disks of a group have less than `min_free_disk_mib`. The leader then writes its log only every 20 ms.
If another program fills both completely, cancels continue in preallocated space:

| Group | Space | Lasts for |
|---|---|---|
| Sequencers | The log's unused segments: 64 MiB, and up to `log_retention_mib` | 5 minutes per 64 MiB, but at most until 32 MiB of decisions wait for the audit record |
| Order, reply | The buffers, and the file `reserve`: at least half of the snapshot's size, from 16 to 512 MiB | 2,500,000 to 17,000,000 cancels |
