# `down` trusted a process ID of another namespace

Found by a review of the journal and the code (a model). With a cluster directory that two containers share, `down` could
signal an unrelated process that had a node's ID.

**Fix.** The file names the owner's PID namespace, and `down` fails in another one. Files of earlier releases name
none, and are trusted.

**Cost.** `down` must run in the PID namespace of the nodes.

**Test.** `LifecycleTest.downSignalsNoProcessIdOfAnotherPidNamespace`.
