# After adding gateways, no node could restart

**Found by** an independent tester (a model), as a lead. With heaps of 400 MiB, `resize --gateways 200` succeeded. Each node then refused its next start for its heap, and
the number of gateways cannot be lowered.

**Cause.** The minimum heap grows with the gateways, and only a start checked it.

**Fix.** Each node reports the most gateways that its heap holds, and `resize` refuses more before it changes anything. A node that does not answer is not checked.

**Cost.** One status query. **Test.** `MemoryBudgetTest.statesTheMostGatewaysWithWhichANodeStarts` covers the bound; the refusal was run with the tester's script.
