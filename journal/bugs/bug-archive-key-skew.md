# Cancels that named their own ID stopped all order replicas

**Found by** an independent tester (a model), within an hour of [the change that archives cancels](bug-dropped-days.md). It was never released.

**Symptom.** After 1,100 cancels whose `order_id` equalled their `id`, all three order replicas crashed at the archive's next flush, and at each restart.

**Cause.** The archive's key was the exclusive or of the ID's hash and the values' hash. A cancel's values are the hash of its order ID, so those keys were all 0, and
overflowed a block, which relies on uniform keys. The keys of such fills were skewed too.

**Fix.** The two hashes are hashed again, for every type.

**Cost.** One more hash per archived request. **Test.** `EarlierRequestsTest.archivesManyRequestsThatNameTheirOwnId`.
