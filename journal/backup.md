# What a backup holds

A cluster had no backup, and a stage that lost all three disks rewound forever. The options were compared by
reading the code; only the last was built.

| Option | Why not |
|---|---|
| Copy a machine's data directories | Segments are recycled and snapshots deleted during the copy. With 12 machines, none holds a whole chain |
| The log's base, the entries after it, and the stages' snapshots | At peak rate the entries are 100 to 200 MB that no later backup can reuse, and a restore needs an offline writer of log frames |
| **One stable checkpoint, and the audit record through it** | Chosen |

A stable checkpoint is a consistent cut whose digests two replicas of each stage computed. The sequencer's snapshot
there, with that checkpoint as its only one, is the base of an empty log, so a restored cluster starts by the ordinary
cold-start rewind. The price is a wait of up to one checkpoint interval. Files are addressed by content, which makes
backups incremental, and also lets a copy that outlasts its checkpoint continue with the next one.

The retained log covers about 40 s at peak rate, too little to rebuild a stage from a backup. The audit record holds
the same entries for two days, so `rebuild` replays that. It cannot start from an empty state: the record omits the
index's secret key, because subscribers read it.

## A backup that omitted a deposit

The first version trusted each sequencer's position. After a kill of all nodes, two restarted sequencers named what they
had replayed so far: the backup ended at sequence number 41 and reported success, although deposit 43 was acknowledged.
A sequencer now answers only once it has caught up.

## Clients

Client files live outside the log, and deleting one revokes it. Mirroring the directory therefore erased all saved clients
when `backup` ran on a machine without gateways, while only adding files would restore revoked ones. A missing directory now
changes nothing, and a missing file renames its copy.

## Cost

With one subscriber, [three runs](../docs/operating/backup.md#cost) raised the p99 by factors of 3.7, 1.4 and 1.04, against a target
of 1.2. The cause was not traced, and no pacing beyond that of the file writers was tried.

A backup then read from the replicas in slot 0, which could share the leader's machine. It now asks that machine last, and
pauses after each chunk while requests arrive. [The live path](live-feed.md) has the later runs.

## Duration

On an idle 8-core VM, with the target on the cluster's disk:

| First backup | Size, MB | Seconds | MB/s |
|---|--:|--:|--:|
| As first built | 570 | 45.7 | 12 |
| Blocks copied unchanged, no pauses while idle, and the optimizing compiler | 833; 695, 695 | 18.4; 14.4, 9.1 | 45; 48, 77 |

The first version decompressed each block of the record, compressed it again and paused for 1 ms, and its JVM had no
SHA-256 intrinsic. The three changes were not timed alone. All but the last run can include a wait for a checkpoint.
