# A restore left a gap after the archive

**Found by** an independent tester (a model). Before a restore, `audit --trading-day 1` exported 1,000 deposits. Afterwards, with the same archive, it exported none and exited with 1.

**Cause.** A file is archived only when it is discarded, and `restore` copied only two days. Retained files of earlier days reached neither the archive nor the new sequencers.

**Fix.** `restore` follows the chain until it also has `log_retention_mib`. The whole chain was not copied, because a backup can be larger than a sequencer's disk.
A [later fix](bug-restore-lagging-archive.md) covers a failing archive, which makes the original keep more.

**Cost.** A restore verifies up to 1 GiB more by default, and copies it to each sequencer.

**Test.** `RecordUpdaterTest.extendsAChainByTheRetainedEarlierDays`.
