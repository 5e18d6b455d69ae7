# How the log is written

The synchronous write is the largest single term of a request's latency. All figures are from an
8-core VM whose one virtual disk carries all three members. Other VMs shared the host's disk, so the
variants ran alternately; compare values in the same position of a list. `LogBenchmark` runs the log
alone at 400,000 requests/s of 65 bytes, and measures from arrival to delivery for 5 s.

## Layout

One write is one frame that starts at a new block. Filling up the last block would save about 2 KiB
per write, but a torn rewrite could destroy acknowledged entries. A truncation is a frame for the
same reason. Separate entry identifiers, as in protocol-aware recovery, would need a second write.
Instead each frame names the last durable one, which leaves only the newest frames ambiguous.

Only the base snapshot is written. Later ones follow from the base and the log, so there is no set
of snapshot files to keep consistent. The price is that a restart reads the log from the base twice
(to check it and to deliver it), so its duration is proportional to the checkpoint interval.

The vote was first planned as two alternating copies. A flipped bit in the newer copy would then
revive an older log view, so both copies are written each time. That costs three more syncs in a
failover.

## What starts the next write

| Variant | p50 (us), three runs | p99 (us) |
|---|---|---|
| The leader's own write has ended; 2 writers | 816, 731, 1592 | 1456, 1880, 6467 |
| **That, or the followers have committed; 2 writers** | 724, 761, 820 | 1254, 1552, 2490 |
| The same with 1 writer | 717, 799, 669 | 1164, 1713, 1937 |
| The same with 2 writers and `pipelineDepth` 2 | 734, 703, 2156 | 1566, 1847, 7024 |

The host's disk slowed down threefold during the third round, so only the first two compare. The
followers' commit takes about 15% off the p99. Depth 2 made 1.8 times as many writes and gained
nothing. A second writer shows no gain on a shared disk either. It stays because a follower on its
own disk can then start a write while the previous one runs; that case is not measured.

## Allocation of segments

Until the log reaches its retention, every byte is written twice: as a zero, and as data. A C probe
with three writers of 16 KiB gave these times for the write alone:

| Allocation, 32 MB/s per writer | p50 (us) | p99 (us) |
|---|---|---|
| None (recycled file) | 267, 248, 271 | 959, 745, 1260 |
| A segment at once, synchronous writes of 256 KiB (first version) | 340, 263, 242 | 1421, 1496, 1126 |
| Paced, synchronous, 256 KiB | 313, 282, 239 | 1406, 1376, 1120 |
| A segment at once, direct without sync, 64 KiB | 260, 313, 305 | 1228, 1661, 1429 |
| Paced, direct without sync, 64 KiB (second version) | 284, 313, 313 | 911, 1345, 1006 |
| `fallocate` without zeros | 513, 538, 566 | 1165, 1450, 2169 |

In `LogBenchmark`, without recycling, pacing alone changed the p99 from 2459-2807 us to 1819-2234 us
and the p50 from 713-785 us to 811-905 us (four runs each). With recycling the p99 was 1442-2310 us.
The first paced version opened the file for each step. A direct open parses the mount table, and the
three allocation threads took half a core.

## Marks

The last of the three marks for an entry commits nothing, so it waits for the member's next status.
That took the datagrams per write from 5.9 to 4.7. The p99 did not change measurably (1243-2410 us
before, 1442-2310 us after).

Delaying the second mark too, because its sender commits and emits by itself, doubled the cluster's
p50 (4.7 against 2.3 ms).

## Roofline

The virtual disk has one queue and no FUA. A synchronous write is therefore two device operations in
series, the data (about 70 us) and a flush (46 us). The file system has no journal, and adds an inode
write whenever the modification time has changed. A round also needs about 16 datagrams.

A C probe does only that: three processes with blocking threads, 16 KiB every 0.7 ms, marks over UDP,
no MACs and no emission. Two runs each, in us:

| How the write is made | Commit p50 | CPU per round |
|---|---|---|
| Writer thread | 588, 500 | 934, 784 |
| Linux AIO | 490, 428 | 675, 579 |
| **io_uring** | 505, 419 | 704, 555 |
| Blocking the polling thread | 412, 395 | 564, 559 |
| AIO, 4 KiB | 430, 413 | 602, 561 |
| AIO, 48 KiB | 472, 434 | 622, 525 |
| AIO, the third member writes every fourth round | 418, 396 | 496, 488 |
| AIO, with zeroing in steps of 64 KiB | 397, 394 | 639, 634 |
| AIO, with zeroing in steps of 256 KiB | 432, 350 | 612, 528 |
| AIO without the flush (not durable) | 246, 221 | 435, 389 |
| AIO, all on the core of the disk's interrupt (one run) | 302 | 331 |

So at 1,300 rounds/s the floor is 0.7 cores, and waking halted cores is a large part of it. The size
of a write hardly matters, so the records were not made smaller. Zeroing now uses steps of 256 KiB,
for a quarter of the wake-ups.

## Submitting from the polling thread

A blocking write would silence a member whose disk stalls, and `io_submit` can block as well. io_uring
cannot. Where it is forbidden, the writer threads remain. `benchmarks/run-log commit`, three
alternating runs while segments are zeroed, in us:

| Variant | p50 | p99 |
|---|---|---|
| The disk alone (`run-log floor`) | 314, 354, 333 | 575, 906, 869 |
| Writer threads | 1059, 838, 1016 | 3919, 2303, 3123 |
| **io_uring** | 613, 700, 594 | 1606, 2648, 1436 |
| io_uring, `pipelineDepth` 2 | 585, 620, 679 | 1453, 1576, 2314 |
| io_uring, zeroing in steps of 64 KiB | 771, 564, 616 | 2494, 1333, 1461 |
| **io_uring, the leader submits before it sends** | 578, 600, 605 | 1716, 1822, 2144 |

The other rows send first, on the wrong guess that the followers' head start matters. One run with
recycled segments, at a floor of 289 and 483, gave 456 and 849.

io_uring brought a hazard that the simulator cannot show, and that the independent check found with a
C probe: a write in flight outlives a killed process and its directory lock. On a stalled disk it could
overwrite a frame that the restarted member had acknowledged. A `flock` lasts until that write ends,
so opening a data directory now waits for it.

## Why writes stall in a cluster

Commits stalled whenever the index wrote a run. The guess was a queue in the device. Kernel trace
points of 20,780 log writes at 400,000 requests/s showed otherwise (us):

| Step | p50 | p99 | Mean of the writes above 1.5 ms |
|---|--:|--:|--:|
| Data in the device | 94 | 962 | 429 |
| Until a kernel thread starts the flush | 39 | 1140 | 522 |
| Flush, with further kernel thread wake-ups | 140 | 1525 | 897 |
| Until the polling thread runs | 6 | 1217 | 557 |

Those kernel threads are bound to the core of the disk's interrupt. The scheduler also wakes a
background writer there, which then computes for a time slice of about 3 ms. Most stalls of the whole
group had such a writer on that core. Ten alternating seconds per row, on 8 cores:

| Remedy | Writes above 2 ms per second | Cluster p99 (ms) |
|---|--:|--:|
| None | 25 | 6.2 |
| None, and writer threads instead of io_uring | 44 | 8.9 |
| Background threads in `SCHED_IDLE` | 33 | 10.1 |
| Background threads with a slice of 100 us | 22 | 6.8 |
| No thread may use that core | 20 | 8.0 |
| **Only polling threads may use that core** | 16 | 6.0 |

`DiskAffinity` does the last for workers, and a second trace had no worker on that core. The
end-to-end gain is unproven. On 32 cores the p99 was 12.7, 11.1 and 2.5 ms with it and 180, 7.6 and
3.3 ms without, while the host's contention fell seventyfold.

## What remains

The aims were a commit p50 of 0.35 ms and 0.5 cores for the group. Both are missed. A request waits
for the write in progress and then for its own, and one write alone takes 0.3 ms. With blocking
threads the group takes 1.1 to 1.3 cores at 400,000 requests/s: 0.26 for context switches and wake-ups,
0.25 for MACs and copies, 0.05 for notifying the device, and nothing else above 0.02. Omitting the
proof record changed nothing measurable (1.28 against 1.31 cores), and the hash chain takes 0.01.

## The design at that time

The manual has the [current one](../docs/internals/formats.md#log-files).

### Files

All integers are little-endian; `consensus/src/main/sbe/log-files.xml` lists the fields. Every record
begins with a checksum (8 bytes), `OPLG`, the format version (2, currently 1), the type (2) and the
body length (4). A node refuses to start on an unknown version.

| File | Content |
|---|---|
| `log-NNNNNNNNNNNN.segment` | Frames, in 32 MiB that are allocated in advance. One spare is ready, and a second grows in step with the log. |
| `log-N.reserve` | Zeros that become a segment. The first `up` writes them, up to `log_retention_mib`. They may be deleted while the node is stopped. |
| `log-vote` | Two copies, written in turn, of: promised view, log view, incarnations, bound of a lost log |
| `log-base` | The base: the snapshot with which the log begins, and its position. Optionally the resume point, and an index of the frames between the two. Replaced by renaming. |
| `log-proof` (in memory) | Disk ID, revision of the vote, last durable frame and entry |

A frame is one direct synchronous write of at most 512 KiB, padded to 4 KiB. Two may be in flight.

- The header holds the frame's own position, the checksum of the previous header, the index and
  digest before and after its entries, the commit index, and the last frame known to be durable.
- An entry is index, view, digest (8 bytes each), payload length (4) and payload.
- A frame replaces everything after its previous index, so a truncation rewrites no block.
- An unreadable frame is *corrupt* if a later frame, the vote or the proof states that it was durable,
  and *torn* otherwise. After 100 ms without a write, an empty frame supplies that statement.

A restart verifies and delivers the log from the *resume point*, which is the stable checkpoint. Corruption before it shows only when
it is read; a donor then sends that snapshot instead. Segments before the base
are recycled or deleted once all segments together exceed `log_retention_mib`; later ones never are.
`LogAudit.readEntries` reads and verifies the committed entries of all retained segments.

## Details at `5c76bcc3`

A sequencer's proof directory also holds `data-directory`, with the real path in UTF-8, and, between `trust-disk` and the
next start, the empty `log-trusted`. `slot-table-N.partial` reserves the space for the next slot table. A replica's `witness`
holds a log index, its digest and a CRC-32C, and then the cluster ID and the partition, which older files lack. Its `reserve`
is scratch space, whose content no restart reads.

An entry's payload is a batch of records. The highest byte of its first sequence number is its
version, which is 0 in the entries of releases before 0.4.0.

During a split, `data/pending-split` holds its `SplitPlan`, and is named `cancelled-split` while a cancelled child is deleted.
`data/requested-split` holds the plan of a `split` command that has not returned.
