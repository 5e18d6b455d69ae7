# A subscriber resumes at a position of a lost history

**Found by** an independent tester (a model), as a lead. **It is open, and no fix was tried.**

After an accepted data loss, sequence numbers are used again. A subscriber whose position is among the lost ones gets no error, and skips the new events up to that number.
After a `restore` its position is rejected.

**Cause.** A position has only the cluster ID, the partition and the sequence number, and a data loss keeps the ID. A fix must add the entry's digest to the public `FeedPosition` and
its stored text, and compare it at the first fetch.

**Cost.** Until then, an operator who accepts a data loss must move each subscriber's position back to the last surviving sequence number.

**Test.** `LiveFeedTest.rejectsAPositionOfALostHistory`, which is expected to fail.
