# The index got less than `index_memory_mib`

**Found by** a review of the code (a model).

**How it showed.** On a machine of 64 GiB, a setting of 100 gave the index 32 MiB, and one of 256 gave it 126.

**Cause.** `MemoryBudget` capped the index's share at the setting, and then subtracted the 130 MiB of the [earlier days](bug-risk-memory-shortage.md).

**Fix.** The share may exceed the setting by those 130 MiB.

**Cost.** Where the setting limits the index, the risk stage's share falls by up to 130 MiB per order replica, or 850,000 open orders.

**Test.** `MemoryBudgetTest.indexGetsItsConfiguredMemoryOnALargeMachine`.
