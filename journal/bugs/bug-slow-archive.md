# A slow archive stopped refills, and never took a file

**Found by** a review of the journal and the code (a model).

**Cause.** The thread that refills and verifies the audit record waited up to 30 s for each copy to the archive. A hanging archive stopped it once for that long,
and a slow one all the time. A copy that ended after its timeout was started again, so the file stayed until the record was full.

**Fix.** A deletion waits 20 ms for its copy, and a later one takes the result, unless the file has changed since. After 30 s the archive counts as failing, but
the copy continues.

**Cost.** A file is deleted up to 250 ms after its copy, so a sequencer archives about 43 MB/s instead of 64, by calculation.

**Tests.** In `ArchivingDiskTest`: `doesNotWaitForABlockedArchive` and `usesACopyThatEndsAfterItsTimeout`.
