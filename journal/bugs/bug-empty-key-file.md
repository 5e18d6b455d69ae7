# A killed resize left an empty key

**Found by** an independent tester (a model), once.

**How it showed.** The repeated command exited with 0, but one new gateway could not start.

**Cause.** A key's file is created before it is written, and an existing one was skipped. The feed's key had the same flaw.

**Fix.** An empty file counts as missing.

**Cost.** None.

**Test.** `KeyFilesTest.completesKeysThatAKilledCommandLeftEmpty`.
