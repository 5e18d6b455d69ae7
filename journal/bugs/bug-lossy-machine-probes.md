# A lossy machine kept one of its nodes

**Found by** the [fixed fault schedule](../independent-check.md#on-one-machine), which a model ran.

**How it showed.** In 8 s of 1% loss, the fourth node was ejected after 7.6 s, or not at all. `5851d0f4` kept one or two.

**Causes.** Segmentation offload joined the 32 probes of a round into one packet. A virtual link or a packet filter drops
that as a whole, so a round was one sample instead of 32, and its loss counted as a burst. The simulator has no offload.
Also, a sequencer's 50 rounds confirm about two nodes, and after them it sends only five rounds a second.

**Fix.** Each probe is sent by itself, and each ejection for loss refills the token bucket.

**Wrong guesses.** The refill came first. In 15 simulated runs, the last node was then ejected after 1.0 to
1.8 s, against 1.0 to 5.2 before. Just after a start, when the threshold is higher, that took 2.2 to 3.8 s, against 2.3 to
over 8. A bucket of 200 rounds did as well, but would also be spent on a single lost datagram. On real processes the refill
alone did not help: the rerun kept two nodes, and then one. A leader's ejection after 7.7 s was blamed on the rule for general loss.

**Rerun.** At 10,000 requests/s on an overloaded machine, each server lost 1% for 8 s. All four nodes were ejected in 3 of 3
periods with separate probes, and in 0 of 3 without.

**Cost.** Up to 3,200 more probes per sequencer and ejection. A round takes 32 system calls instead of one. Nothing changes without loss.

**Tests.** `TransportTest.flushesSocketAfterEachLossProbe`. `LossyMachineSimulationTest` allows each of the four ejections the 3 s of
one node, and all the schedule's 8 s. Without the refill, seeds 1, 4 and 13 fail. Its first draft allowed 3 s for
all four, which 6 of 15 seeds missed with the refill, and 13 without it.
