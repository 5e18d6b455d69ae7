# A long day exhausted file descriptors and the manifest

**Found by** a review of the journal and the code (a model), by calculation: after about 7.6 hours at 400,000 requests/s without a close, all order replicas exceed
65,536 descriptors together, and later no peer can fetch their manifest.

**Cause.** The index keeps each file open, and nothing limited their number.

**Fix.** A replica reports a low disk while its snapshot has more than 20,000 files, or more than a third of its descriptors after 256 reserved ones. Gateways then
refuse new orders and transfers as `low_disk`. The replica's log and `status` name the file count and the remedy. A reason of its own would have needed the same
handling in every front end and caller.

**Cost.** The refusals begin at about 10^10 IDs in the kept days, by calculation.

**Cancels and fills** must be taken on a low disk, so that first fix only postponed both limits, by about 7 x 10^9 of them. A second limit that refuses them too was not built,
because it would leave open orders that nobody can cancel. Instead, readers keep at most half of the process's descriptors, and each further one opens its file
per read, on a worker. A manifest is fetched in parts of 1 MiB, and its files are queried 8,192 at a time. Its limit is now 32 MiB, or by calculation about nine days of 400,000 cancels/s without a close or an order. Each run file still takes 32 KiB of heap until its day is dropped.

The archive's files are never freed, but are at most 8,192, so alone they reach the limit only with under 24,832 descriptors. Then only a higher limit ends the refusals.

**Tests.** `StatusSimulationTest.refusesOrdersBeforeFileDescriptorsRunOut`, `EarlierRequestsTest.cancelsOfOneDayNeedABoundedNumberOfDescriptors` and `SnapshotClientTest`.
