# Both gateway processes exited if the newer one was silent in one partition

**Found by** a review of the journal and the code (a model).

**Symptom.** A delayed process fenced its successor in a partition that the successor could not reach. It then saw the
successor running in another partition, and yielded. The successor exited when its network healed.

**Cause.** A process [never yields to a holder that it may have fenced](bug-two-waiting-gateways.md), but
`OpenGuard.probeHolderPort` did not record the holder that it replaced for silence.

**Fix.** It records that holder too.

**Cost.** The older process stays in this case.

**Test.** `OpenGuardTest.aProcessDoesNotYieldToASuccessorThatItHasFencedForSilence`.
