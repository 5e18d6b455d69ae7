# A subscriber without a position could not start

**Found by** a review of the journal and the code (a model), and the outage by an independent tester (a model).

**Causes.** `openAtOldest` took an empty sequencer's answer to mean that sequence number 1 is retained. It could start in a returned
sequencer's old files, whose successors all had discarded, or lose its start to the retention before the first poll. And `follow` did not
repeat it during an outage.

**Fix.** An answer names the record's next gap. The reader follows those gaps through the three records, and starts after the last one
that all share. Until it has passed a record, it moves on if its position is discarded. `follow` waits.

**Cost.** `openAtOldest` needs the answers of two sequencers, and asks all three once per gap.

**Tests.** Three in `LiveReceiversTest`, and `AuditRecordTest.followWaitsForTheClusterToStart`.
