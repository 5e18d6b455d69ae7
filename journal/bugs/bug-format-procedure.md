# The procedure for an unformatted new cluster failed

Found by an independent tester (a model). After `up` without `format`, the manual says to empty the sequencers' directories and run `format`, which
exited with 1.

**Cause.** Each replica had written `owner-info` at its start, and `format` refused every directory that was not empty.

**Fix.** A directory that holds only `owner-info` has no data. Any other file still stops `format`. This has no cost.

**Test.** `NodeStorageTest.ownerFileAloneDoesNotPreventFormatting`. The tester's script then passed on real processes.
