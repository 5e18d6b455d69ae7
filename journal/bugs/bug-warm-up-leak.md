# Every node kept its warm-up's pipeline

**Found by** a developer (a model), in a heap histogram: a sequencer held 11 retransmission windows instead of one.

**Cause.** `TransferBuffers` kept each buffer's thread in a static list, to see when it had ended. An ended thread still
refers to its task. So one worker of the warm-up retained the private nodes: 43 of a sequencer's 82 MiB of live heap, after
a warm-up that had decided nothing. No memory budget counted that.

**Fix.** The list refers to the thread weakly. That costs nothing.

**Test.** `TransferBuffersTest.retainsNothingOfAnEndedThread`.
