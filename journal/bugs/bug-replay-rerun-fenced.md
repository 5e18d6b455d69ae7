# A rerun of `replay` was fenced by the session of its predecessor

**Found by** an independent tester (a model).

**Symptom.** A `replay` ended while one of two partitions was cut off, and was run again. When that partition returned, all
further rows were `fenced`, in the healthy partition too, although no other process ran.

**Cause.** The first run's session stayed open in the unreachable partition. A silent holder on another address may be a
paused process, so it refused the session, and any refusal closed the whole gateway.

**Fix.** After `finishConnect`, a silent holder blocks only its own partition, whose requests stay `unavailable`.

**Not chosen.** Connecting only once all partitions have shown that the ID is free: a partition that is down must refuse
only its own accounts. Replacing the holder: it may be a paused process that had reached only this partition.

**Cost.** That partition needs `--take-over` once, as after a killed process.

**Test.** `OpenGuardTest.aSessionLeftInAnUnreachablePartitionBlocksOnlyThatPartition`.
