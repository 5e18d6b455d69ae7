# A copy of a cluster directory shared the original's proof

Found by a review of the journal and the code (a model). It was not run on real processes.

**Cause.** The proof's directory is named after the cluster ID and the node. A copy that ran on the same machine overwrote the proofs. The original's
sequencers then took their own logs for old ones, and recorded that. With two of them, the group would need `trust-disk --accept-data-loss`.

**Fix.** The proof's directory records the real path of its data directory, and `NodeStorage` discards a proof of another path. A proof without a path, from an
earlier release, is kept. The inode was rejected as the key: a restored copy has a new one, and the proof would no longer expose it as old.

**Cost.** After its data directory has moved, a sequencer starts as after a reboot. `trust-disk` must see the directory under the same path as the node.

**Test.** `NodeStorageTest`.
