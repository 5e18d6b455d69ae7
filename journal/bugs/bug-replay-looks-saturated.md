# A replay made a replica wait 250 ms for its source

Found by an existing test, `StreamTest.emitsFromMemberThatMissedReplay`, once other fixes had shifted its timing. For 5 s
after a rewind, an order replica waited up to 250 ms for a failed source before it asked another sequencer.

**Cause.** `SourceMonitor` kept its sample of the highest index from before the rewind. So each step of the replay
looked like a stall of the source on a saturated machine.

**Fix.** A change of the receiver's position discards the sample.

**Wrong guess.** The wait was first taken for the design, and the test's deadline was raised. An independent reviewer
(a model) rejected that, and the test is unchanged again.

**Cost.** After each change of position, the monitor needs a new sample before it can detect saturation.
