# The example router could wait for its own subscriber slot

**Found by** a review of the code (a model), as a lead. Only its cause was reproduced, in a unit test.

**Cause.** The router opens a second subscriber to search for old fills. Its first one is not polled meanwhile, but its receiver threads kept their slot until 2 MiB were queued.
With all 24 slots of a quiet partition in use, the search never began.

**Fix.** The receivers also end once an entry has waited for 5 s. The router's own query before the search is such an entry.

**Cost.** A consumer that blocks for over 5 s connects again.

**Test.** `LiveReceiversTest.stopsForABlockedConsumerAndResumesWithoutAGap`.
