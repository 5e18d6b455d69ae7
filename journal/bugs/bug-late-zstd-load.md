# A full temporary directory stopped all replicas of a stage

Found by an independent tester (a model). With compression, the first burst made all three order replicas unpack the Zstandard
library, and fail.

**Cause and fix.** The library was loaded at its first use. Sequencers, and replicas with compression, now load it before
they join, and otherwise stop with a message that names `java.io.tmpdir`.

**Cost.** Such a node still cannot start while that directory is full.

**Test.** `LifecycleTest.nodeThatCannotUnpackZstandardFailsAtItsStart`.
