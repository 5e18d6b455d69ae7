# A disk without inodes counted as failed

**Found by** a review of the journal and the code (a model).

**Cause.** Only free bytes were measured. So orders were still taken on a disk that could create no file, and a restarted replica took it for a
[failed disk](bug-failed-disk.md) and exited. On a full disk it starts, and serves cancels.

**Fix.** A disk with fewer than 256 free inodes reports no free space.

**Cost.** One more `statvfs` call per node and second. `status` reports such a disk as having 0 MiB free.

**Test.** `InodeExhaustionTest`. Its case on a small file system is skipped where the user cannot create a mount namespace.
