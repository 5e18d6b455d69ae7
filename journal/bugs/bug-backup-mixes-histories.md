# A repeated backup mixed two histories

**Found by** an independent tester (a model), once. It repeated on `5851d0f4`, and its control passed. A review of the journal
and the code (a model) added the swallowed fetch errors, the unverified old days, and the corrupt blocks in `restore`.

**How it showed.** After an accepted data loss the cluster keeps its ID and uses sequence numbers again. A backup into the earlier
target printed "complete and verified". The restored audit then lacked acknowledged deposits, or had lost ones as accepted.

**Cause.** The backup fetched the sequence numbers that the target lacked, and checked only block checksums. Nothing tied the
record to the checkpoint. A failed fetch looked like a discarded range, and `restore` turned corrupt blocks into gaps.

**Fix.** `ChainVerifier` follows the log's hash chain backwards from the checkpoint's digest, and only that chain counts.

- `backup` and `rebuild` first compare the target's restore point with the sequencers' records, and refuse another history. Replacing
  it was rejected, because the target is the only record of the lost requests.
- Other files that fail the chain, such as those of an interrupted backup, are renamed and fetched again.
- A gap is accepted only if two sequencers answer that they lack it. Within the last two trading days the state is still saved, but
  the exit code is 1: refusing would leave a cluster without any backup for two days.
- `restore` copies only the verified chain, and needs `--accept-audit-gap` if that is shorter than the two days. Rows before a gap
  cannot be proved to belong to the history, so it omits them.

Comparing only the digests at file boundaries would read less, but one file can come from several sequencers. While reading the code,
a further case appeared: a gap beside a foreign file can end inside an entry, and the fetch then looped for ever.

**Cost.** Every backup reads and decompresses the target's whole record, where it read two days. This was not timed.

**Tests.** `RecordUpdaterTest`, and `RestoreTest`, which reads a whole and a mixed backup that `5851d0f4` wrote.
