# Of two gateway processes that started in an outage, the newer one exited, or both did

Found by an independent tester (a model), in 4 of 10 pairs.

**Cause.** The [fix for a delayed process](bug-gateway-fences-successor.md) compared a process's age with that of the holder's session. Both sessions opened after both
processes had started, so whoever lost the race yielded, separately in each partition.

**Fix.** A gateway's nonce begins with the time of its start, and is the same in all partitions. The log and the status already carry it. A process yields only to
a running holder that opened after its own start and has a later nonce, or has served for 5 s. The second condition bounds the effect of a wrong clock.

A second independent tester (a model) showed that this condition can hold in only one of two partitions, so that both processes still exited.
A process now never yields to a holder that it may have fenced in another partition.

Sending the process's age with the opening needs no clock. It was rejected, because that message can wait in a paused leader's socket, and two partitions could then disagree.

**Cost.** 32 random bits per nonce instead of 63, among processes of one ID that start in the same millisecond. If the gateways' clocks differ by more than the
time between the two starts, the older process can stay.

**Test.** `OpenGuardTest.theNewerOfTwoWaitingProcessesStays` and `aProcessDoesNotYieldToAHolderThatItFencesInAnotherPartition`.
