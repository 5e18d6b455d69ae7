# A waiting `replace` starved another

**Found by** a review of the journal and the code (a model), and shown in the simulator.

**Cause.** Each request uses up the leader's token, which prevents replays. A command that waits for its group repeats its request every 100 ms.
Another command learned the current token, but waited 100 ms too, and so always presented an outdated one.

**Fix.** A command resends at once with the token that it has just learned, once per interval, and its intervals have jitter. Keeping the token after
a refusal would let a captured request succeed later.

**Cost.** None.

**Test.** `SlotMoveTest.waitingCommandDoesNotStarveAnother`.
