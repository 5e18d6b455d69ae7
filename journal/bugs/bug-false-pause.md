# Sequencers took a steady load for a pause

Found by a developer (a model) in the trace of a simulator seed: 13 leaders in succession gave up their views without a fault.

**Cause.** `AbsenceMonitor` read the clocks only when a tick was due. But each status postpones the tick, and under load a member sends
statuses more often than it ticks. So the first tick after a second of steady load looked like the end of a pause, and the member joined its view again.
Conversely, a real step of the clock went unnoticed until the load had a gap. The tests of the [fix that added the check](bug-reverted-machine.md)
sent 200 requests a second, which leaves gaps.

**Fix.** The monitor reads the clocks in every cycle.

**Cost.** Two clock readings per cycle of a sequencer.

**Tests.** `FailureDetectionTest.endOfASteadyLoadIsNoPause` and `detectsAClockStepUnderASteadyLoad`. Both failed without the fix.
