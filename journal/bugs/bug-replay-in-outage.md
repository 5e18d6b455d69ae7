# `replay` executed part of a file whose gateway ID was in use

Found by an independent tester (a model), who started it without `--take-over` during an outage.

**Cause.** `Gateway.finishConnect` succeeded after 2 s of a follower's responses, but only a leader names the holder. The later refusal closed only one of the file's gateway IDs.

**Fix.** Without `takeOver`, connecting waits until the leader of some partition has shown that the ID is free, and fails after 5 s. One partition suffices,
because a running process holds its ID in all of them.

That alone passed its test and failed the tester's script: `replay` took the failure for a warning, and sent its rows once the cluster answered. It now refuses all of them.

**Cost.** Without `--take-over`, a `replay` that starts in an outage of all partitions, of over 5 s, must be run again.

**Test.** `OpenGuardTest.doesNotConnectWithoutTakeOverUntilALeaderHasNamedTheHolder`, and `ReplayOutageTest`.
