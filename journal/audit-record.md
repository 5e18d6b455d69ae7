# The audit record and the feed

## Problem

`audit` replayed the log, which is trimmed after about 40 s at peak. It then printed no row for an
older request, and exited with 0. The optional archive copied raw segments in unpaced 32 MiB writes.
A feed needs the same history, with decisions, from any sequence number at once.

Requests exist only at the sequencers and the order stage, and decisions only at the reply stage.

## Where to join them

| Option | Verdict |
|---|---|
| Keep two days of compressed log and a snapshot per day; replay on demand | Not built. A position late in the day needs up to 1,000,000,000 requests replayed, and every later change of a stage must reproduce old decisions |
| Sequencers keep the log, reply replicas the decisions, and readers join them | Not built. It saves the feed one hop, but needs two records with their own repair, and an offline audit needs two machines' disks |
| **Sequencers receive the decisions, and store them with the entries** | Chosen. One file format serves `audit`, the feed, refills and backups, and a subscriber needs one kind of request |

The hard case is a crash of all nodes, which every `down` is. The stages then recompute only what follows
the stable checkpoint. So a sequencer reports a checkpoint only after its record is synced through it.
With that rule removed, 1 of 40 simulator seeds lost part of the record. With one reply accepted as
confirmation, 4 of 25 seeds failed.

The first version sent six upstream marks with the decisions. They became unnecessary when two released
replies came to prove two replicas of every stage.

## Wrong guesses

- The simulator first demanded a complete record after any schedule. Its 18th seed destroyed all three
  sequencers' disks within 4 s, each after the previous one was `active` again. Refilling a day takes over
  half an hour, so it cannot delay `active`. The check now excuses a gap if two of the three disks were
  damaged, and the docs tell operators to wait for `audit_complete`.
- A record could hold a checkpoint back for only 2 s. Three records that were slow together, as on saturated cores, then
  lost rows for good once the log was trimmed. The timeout is now 5 minutes.
- Comparing stage digests with the logged ones cannot survive a release that changes a state hash.
  `audit` compares the replay's decisions with the recorded ones instead.
- Converting an old log at the first start would block it for as long as replaying the archive takes.
  Nodes set the old files aside, and `audit` replays them. The 810,000 rows of a directory of `4346c72`
  with seven archived segments were equal byte for byte, apart from the new column.

## Compression

860,000 requests of the standard traffic, 66.4 bytes each with their decisions, in blocks of 64 KiB. Thread
CPU time on a 32-core VM, the best of five passes:

| Zstandard level | Bytes per request | ns per request | With a reused context |
|--:|--:|--:|--:|
| **1** | 24.3 | 247 | 240 |
| -1 | 31.9 | 218 | 203 |
| -3 | 34.9 | 152 | 138 |
| -7 | 39.4 | 133 | 119 |

Level 1 takes 0.1 cores at 400,000/s; the fastest saves half of that for 60% more disk. In entries of 1,300
bytes, the record had 28 bytes per request. Reading takes 217 ns per event, 1,517 ns with JSON output, and
2,325 ns with CSV.

## Cost for the main job

One run on three emulated 4-core servers at 400,000/s, without steal. A temporary build cycled six times
through phases of 1.1 s, and an extra client timed 9,400 requests in each kind:

| Phase | p50 ms | p90 ms | p99 ms |
|---|--:|--:|--:|
| The record is not compressed or written | 1.36 | 2.04 | 4.6 |
| Written, and left in the page cache | 1.38 | 2.08 | 5.2 |
| **Written, and evicted from the page cache** | 1.34 | 1.95 | 4.8 |
| And one live subscriber | 1.37 | 2.13 | 4.3 |
| And one subscriber that reads history at full speed | 1.43 | 2.33 | 6.5 |

Only the last row stands out. A connection's thread has normal priority, unlike the writer. Moving it to
the idle class while it reads files is the next thing to try; that cannot be undone, and those threads
also serve the log.

With all 12 nodes on 8 cores, each writer takes 0.19 cores, so it was the suspect when that layout's p99 rose. Temporary
builds changed the writer's work every 3 s within one run. The cells are each variant's median second, in ms:

| Variant | Cores per writer | Run 1, 10 s each: p50 / p99 | Run 2, 16 s each |
|---|--:|--:|--:|
| **As built** | 0.189 | 2.5 / 9.6 | 4.5 / 12.1 |
| Only block headers are written | 0.034 | 2.0 / 11.3 | 4.1 / 11.3 |
| Written uncompressed | 0.092 | 3.1 / 11.1 | |
| Compressed, and not written | 0.153 | 2.9 / 12.6 | |
| No write-back or eviction | 0.190 | 3.8 / 12.9 | |

So even a free record would gain at most 7%. No cheaper setting was found either. For requests of 70.5 bytes:

| Encoding | Bytes | ns |
|---|--:|--:|
| **Level 1** | 26.3 | 253 |
| Level 1 with a minimum match of 7, and 2^13, 2^10 or 2^6 hash slots | 26.7, 28.8, 34.6 | 249, 251, 262 |
| Levels -7 and -20 | 43.3, 53.6 | 154, 102 |
| Zero bytes removed, with a mask per word | 62.8 | 25 |
| That, and then level 1 | 35.3 | 208 |

A codec that knows the fields and packs hexadecimal IDs was estimated at 34 bytes and 80 ns, and not built: it would
fit the generator's IDs rather than a broker's. Without its pauses the writer takes 304 to 386 ns per request once warm,
which limits a partition to about 2,700,000/s.

## The speed of exports

Seconds for the whole command on an idle 8-core VM, one run each:

| Command | Before | After | Change |
|---|--:|--:|---|
| `audit` of 5,000,000 requests as CSV | 13.7 | 9.2 | A row is built without locks, and its time is formatted once per entry |
| `audit --account`, per 10,000,000 requests | 4.6 | 2.6 | Other accounts' requests are not decoded |
| `follow` of 5,000,000 requests | 6.9 | 6.0 | |

Any of them takes 0.9 to 1.5 s for a hundred rows or fewer. Formatting on several cores was not tried, since `audit` runs beside the nodes.

## The feed's lag

`benchmarks/run-feed` at 400,000/s on emulated servers, one run per row. Lag is the time from a probe's
result at a gateway to its event. Times are in ms.

| Run | Lag p50 | Lag p99 | Main job's p99 | History, events/s |
|---|--:|--:|--:|--:|
| 8-core servers, about 11% steal | 7,086 | 7,827 | Refusals | 853,000 |
| 8-core servers, 24% steal | 14 | 68 | Refusals | 871,000 |
| 4-core servers, 3 to 8% steal: no subscriber | | | 14.3 | |
| One subscriber | 3.0 | 37 | 27.3 | 966,000 |
| And a backup | 3.3 | 27 | 26.6 | 961,000 |
| No steal: the phases above, each with a new subscriber | 0.58 | 50 | | |
| No steal: one subscriber | 181 | 1,432 | 3.2 | 1,480,000 |
| No subscriber | | | 3.5 | |
| One subscriber and a backup | 7,021 | 7,897 | 5.0 | 1,386,000 |

The first 7 s were blamed on the host and the subscriber's collector, until they recurred without steal. A
subscriber that starts cold falls off the 8 MiB ring, and continues from files that are not cached. It then
made two disk reads per block, and up to 1,300 to find its position, which can exceed its failover timeout.
Files are now read ahead, and the newest 2 GiB have seek points in memory. This cause was read from the
code, not traced.

After that change, three runs on another 32-core machine had a lag of 0.37, 0.30 and 0.39 ms at p50, and 3.4,
2.5 and 5.2 ms at p99. None fell behind. [The live path](live-feed.md) traces that tail.

## A replay across the upgrade

`audit` failed on a default directory of `4346c72`: its replay from entry 1 contradicted the record. The cluster
had continued from a migrated snapshot, which knows only an order's value. The first fix continued from every local
snapshot, and without them stopped at the first difference from the record. That was wrong where the record had no row to
differ from: after a fill of its whole quantity a migrated order can still be cancelled, and the replay rejected that cancel.

The replay now first collects the log's stable checkpoints. It passes one only with the logged digests, computed or loaded.
The exception is the entries that the earlier release logged, whose decisions do not depend on the migration. The price is
a second read of the log.

## Scrubbing and the size limit

A sequencer verifies 256 KiB every 250 ms, on the thread that refills. Damage becomes an ordinary gap, so there is no
second repair path. The damaged end of a file is cut off only after the refill, because `audit` can still read its intact
blocks. The effect on latency was not measured.

A failing archive used to keep its files beyond the limit, until the full disk refused orders.

| At the limit | Verdict |
|---|---|
| Refuse orders | An optional second disk would stop trading |
| Stop recording | Loses the newest rows, which the feed and `rebuild` need |
| **Discard the oldest file, and report it** | Chosen. It is what a cluster without an archive does |

The default limit was computed at the start, so three sequencers that reached one spare in turn got 1/2, 1/4 and 1/6 of its
disk. Reserving for `max_nodes_per_spare` would waste most of the disk, so each recounts from the machine's slot tables.

## Details at `5c76bcc3`

`audit` needs one of these proofs of completeness:

| Case | Proof |
|---|---|
| `--to`, or the `--trading-day` of an ended date | The local files reach that sequence number, or a later date |
| The partition is available | They reach the last sequence number that it had committed when the command started. This needs the operator key |
| All sequencers belong to one machine, and two or three are stopped | They reach the last request in those logs. A copy of `DIR` is complete as of its time |

So for a stopped cluster on several machines, name the range. `--trading-day` selects what was decided while that date was
current, whichever date a request names.

`audit` verifies the log's hash chain, which detects damage but not a deliberate rewrite. If the local sequencers are
stopped, it also replays the longest log, to add decisions that a crash left unrecorded. The last requests before a
crash may have no recorded commit: it reports them as missing until the next start.

### Rows before a gap

After a restore or an accepted data loss, an archive also has the lost rows. So a row counts
as part of this history only if its hash chain leads to the newest file or a stopped log of a local sequencer. No chain
crosses a gap, which a long downtime, a lost disk or a damaged file can leave.

| Rows before a gap | What `audit` does |
|---|---|
| In the archive | It omits them and says so. They are missing if you asked for them |
| In a sequencer's own files or `pre-upgrade` | It writes them and exits with 1. Without `--from` or `--trading-day` it omits them if both days follow the gap |
| With `--include-unproved` | It writes both kinds, names them, and exits with 1 |

To close a gap, copy the missing `*.record` files into `DIR/archive/NODE`, from another sequencer's archive or from a
backup's `partition-N/sequencer`.

### Earlier releases

Rows from before 0.4.0 have day numbers instead of dates, and `--trading-day` takes those too. The day that was open at the
upgrade counts as a day of its own, so export the one before it first if the record is near its limits.

Release 0.1.0 had no audit record, and left only its log. At the upgrade, each node keeps that log or its snapshots in
`data/NODE/pre-upgrade`. `audit` replays them, but the feed and `status` do not cover them. A replay continues past the
upgrade only with the snapshots of all three stages. Delete these directories once you have exported their rows.

### Faults

- A crash or power loss of all nodes loses no row. A checkpoint becomes stable only after two records are synced through
  it, and the stages recompute all later decisions.
- The log is kept until two records hold its rows, even beyond `log_retention_mib`, and each reply replica keeps up to
  32 MiB of their decisions.
- A record that cannot be written counts as full, and so do all while 16 MiB of decisions wait. At 32 MiB, over a
  million requests later, the reply stage waits for the records, and every request is refused.
- A sequencer copies its gaps from the other two, at up to 390 MB/s. It verifies its record at up to 160 MB/s after each start, and
  then continuously at 1 MB/s. A corrupt, unreadable or deleted file becomes a gap.
- A sequencer votes at once, but is `recovering` until it has filled its gaps, and has verified its record or both peers have
  verified theirs. So no row is lost if you erase one disk at a time while all three are `active`, even if one record has
  damage that no read has found yet.
- A slot moves only while both other records are complete and verified. Neither rule
  waits for rows that all three sequencers were found to lack, or for more than a minute for retained earlier days that no
  peer supplies.

`audit_complete` is 1 while a sequencer is in contact with its group, has verified its record since its start, and has both
days without a known gap, through what was committed 2 s ago. `status` warns while fewer than three have that. Later damage is
found by the next pass, which takes 17 minutes per GB.
