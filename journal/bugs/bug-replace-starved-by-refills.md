# Failing refills starved `replace`

**Found by** an independent tester (a model).

**How it showed.** With four dead slots and no eligible spare, `replace` always ended with "the partition is replacing another slot".

**Cause.** The leader runs one host selection at a time. A failing one takes 3.6 s and is repeated after 10 s, so four leave no gap.

**Fix.** A request cancels a refill's selection. It does so only if its slot may move now, because a request that is repeated for a
minute would otherwise starve the refills in turn.

**Cost.** A refill can be delayed by one selection.

**Test.** `SlotMoveTest.operatorMovesASlotWhileFourRefillsFail`.
