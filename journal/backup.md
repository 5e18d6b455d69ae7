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

With one subscriber, [three runs](#cost) raised the p99 by factors of 3.7, 1.4 and 1.04, against a target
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

## Details at `5c76bcc3`

A backup has every request and the clients' password hashes, but neither the keys nor `DIR/archive`. Two parts come from
the local machine:

- `clients/`. A copy of that directory may have missed a revocation. So **a restore creates the clients only if a gateway ran from
  `DIR` during the last backup.** Otherwise the files are saved as `NAME.json.unconfirmed`, and `restore` lists them: copy those that
  are still valid to `DIR/clients/NAME.json`. What a gateway last confirmed stays in `NAME.json.last-confirmed`. Deleted clients and replaced passwords are collected in `NAME.json.revoked`, and are not
  saved again while that file exists.
- The `pre-upgrade` directories. After an upgrade from 0.1.0, back up once on a sequencer's machine. While the two
  days begin before the audit record, `backup` and `restore` replay that log, and require it to continue into the record.

It changes no file of the backup, which may be read-only. It fails if the audit record of the last two trading days is
incomplete, corrupt or partly of another history. With `--accept-audit-gap` it then restores the state, and only the rows
after the last gap. A killed `restore` leaves a directory `*.incomplete-restore` in or beside `DIR`, which its repetition deletes.

`rebuild` applies the audit record to the backup, which must therefore be no older than that record, and
compares the digests with the logged ones. It then stops what `up` started here and installs the snapshot, which the
other two replicas copy. It adds files to the backup, which still restores the same state, and refuses a stage that has an active replica.

The backup may be from before an upgrade, but the cluster must have completed that upgrade.

With `--from-copy`, an old copy of `DIR` replaces the backup. It needs a replica of the lost stage and of each stage
before it, and uses their newest intact common checkpoint. The audit record since then must fit into `java.io.tmpdir`.

### Cost

While requests arrive, a backup reads snapshots at under 50 MB/s and the audit record at under 100 MB/s, and avoids the
leader's machine. The feed's benchmark measures its effect on latency. With 17,000,000 requests
(830 MB) on an idle 8-core VM, single runs took 18 s for the first backup, 1.3 s for a repetition, 12 s for `restore`
and 23 s for `rebuild`. Those runs checked only the checksums of the audit record, not its hash chain.

### Backups

`partition-N/` has a directory with one snapshot for each stage, and `sequencer/` with the audit record and
`restore-point`. That file is the sequencer's snapshot, which names the stages' digests, and is replaced after them.
`first-retained-sequence` names the oldest row that a sequencer still had, from which `restore` copies the record.
`restore` ignores `clients/NAME.json.revoked` and `.unconfirmed`, and record files that end in `.abandoned-DIGEST`.
A `.revoked` file is the concatenation of that client's revoked files.
