# A subscriber resumed at a position of a lost history

**Found by** an independent tester (a model), as a lead.

**How it showed.** On real processes, all disks returned to a copy that lacked 100 orders, and 200 new orders followed. A `follow` that stayed connected
printed 103 of them, and no error. With the fix, it and a restarted router exit with 1 after the first 30, while the new history is still the shorter one.

**Cause.** A position had only the cluster ID, the partition and the sequence number. A data loss keeps the ID, and uses sequence numbers again.
`follow` could resume only by sequence number, so it did not notice a `restore` either.

**Fix.** A position also has the digest of its log entry. The reader compares every entry that holds or follows its position, so a connected subscriber is covered too.

A position beyond the new end has no such entry yet, and the subscriber would wait without an error. A short record proves nothing, because it may only lag.
So a sequencer says whether its record has reached the end that its active log had after the request arrived. Two such answers prove the loss, because two logs hold every delivered entry.

`follow --positions` prints positions, and `--after` resumes from one.

**Limit.** A position without a digest has the same text in both histories, so no check is possible. One of `5851d0f4` gets its digest with the first record that is read.
`LiveReceiversTest.rejectsALostPositionWithoutADigest` is expected to fail.

**Cost.** A subscriber hashes each entry; its speed was not measured again. A position's text grows by 17 characters.

**Tests.** `LiveFeedTest.rejectsAPositionOfALostHistory` and `followContinuesOnlyFromAPositionThatSurvivedADataLoss`, three in `LiveReceiversTest`, and `FeedProgressTest`.
