# A replica never recovered from an unreadable or deleted file

**Found by** an independent tester (a model), with a bad sector on a loop device, and with `rm` under a running replica.

**How it showed.** The replica stayed `recovering` although both peers had the file. It fetched nothing, and failed each load again.

**Cause.** The set of stored files was read once at the start, and only a wrong checksum or a failed direct read removed one. Any
other read error left the file "present", so the transfer skipped it. An unreadable manifest, slot table or owner file stopped the start.

**Fix.** Every open and read goes through one retry after a second. A file that fails again counts as missing, and the fetched copy
is renamed over it. The directory is listed before a load, a transfer and each periodic check. A deleted directory ends the process,
because only a new one creates and locks it again.

**The obvious fix loses data.** Deleting an unreadable file like a corrupt one turns a temporary error of a shared device into the
loss of all three copies, and the earlier code did that for whole blocks. So nothing unreadable is deleted while it is referenced, and
a replica that gets no other copy tries its own again. While a manifest is unreadable no file is deleted, since it may list any. A lack
of descriptors must not make a donor discard its state, so a file counts as unreadable only if the directory can be listed.

**Cost.** One directory listing per replica every 10 s. Each read of an unreadable manifest pauses the snapshot worker for a second.

**Tests.** `CorruptFileTest`, `SnapshotStoreTest`, `OwnerFileTest.replacesAnUnreadableFile`, `SlotOccupancyTest.unreadableTableRevokesTheProof`.
