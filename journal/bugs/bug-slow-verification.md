# Nodes stayed recovering for half a minute after a power loss

**Found by** the [fixed fault schedule](../independent-check.md#on-one-machine), which a model ran.

**How it showed.** Six faults violated P9, against one with `5851d0f4`. The nodes served requests meanwhile.

**Cause.** A node [counts as a copy](bug-unverified-peers.md) only once its files are verified, and its audit record is
complete. That work still had the pace of a background task: at most 32 MB/s for a verification, and 13 for a refill.

**Fix.** A replica reads 252 KiB per millisecond of pause, and in an outage it starts before it has caught up. The audit
record's steps are 4 ms apart instead of 20, unless they take more than half of that time.

**What remains.** In the rerun, three faults still violated P9.

**Cost.** These periods take up to eight times the disk bandwidth, and five times that of the network, for a shorter time.

**Tests.** `FileScrubberTest.firstPassReadsOver200KilobytesPerPause` and `RecordMaintenanceTest`. A first version of the former
measured simulated time, in which pauses are free, and so passed without the fix.
