# A lossy machine kept one of its nodes

**Found by** the [fixed fault schedule](independent-check.md#on-one-machine), which a model ran.

**How it showed.** In 8 s of 1% loss, the fourth node was ejected after 7.6 s, or not at all. `5851d0f4` kept one or two.

**Cause.** A sequencer's 50 rounds of probes confirm about two nodes. After them it sends only five rounds a second.

**Fix.** Each ejection for loss refills the token bucket. In 15 simulated runs, the last node was ejected after 1.0 to
1.8 s, against 1.0 to 5.2 before. Just after a start, when the threshold is higher, that took 2.2 to 3.8 s, against 2.3 to
over 8. A bucket of 200 rounds did as well, but would also be spent on a single lost datagram.

**What remains.** That did not help on real processes: the rerun kept two nodes, and then one. The further cause is untraced.

**Cost.** Up to 3,200 more probes per sequencer and ejection.

**Test.** `LossyMachineSimulationTest` allows each of the four ejections the 3 s of one node, and all the schedule's 8 s. Without
the fix, seeds 1, 4 and 13 fail. Its first draft allowed 3 s for
all four, which 6 of 15 seeds missed with the fix, and 13 without it.
