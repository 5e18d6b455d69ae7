# A lossy machine kept one of its nodes

**Found by** the [fixed fault schedule](independent-check.md#on-one-machine), which a model ran.

**How it showed.** In 8 s of 1% loss, the fourth node was ejected after 7.6 s, or not at all. `5851d0f4` kept one or two.

**Cause.** A sequencer's 50 rounds of probes confirm about two nodes. After them it sends only five rounds a second.

**Fix.** Each ejection for loss refills the token bucket. In 15 simulated runs, the last node was ejected after 1.0 to
1.8 s, against 1.0 to 5.2 before.

**Cost.** Up to 3,200 more probes per sequencer and ejection.

**Test.** `LossyMachineSimulationTest`.
