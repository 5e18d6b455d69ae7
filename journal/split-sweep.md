# The risk stage after a split

**Problem.** Both halves of a [split](split.md) start with all accounts. Each must free the other's rows, and the two budgets must never sum to more than the
firm's limit, although no record may take time in proportion to the state.

`SplitSweeper` makes five passes: it empties the moved accounts, removes their stale orders, and then their account, group and control rows. A step follows every 64th
record, and reads up to 512 rows or removes up to 32. The split itself takes 32 steps, which finishes a partition of about 200 accounts. A query of the controls takes 8.
An idle partition takes no step, so `forEachAccount` and the list of controls filter by the range, while the gauges and the limits of the tables count the moved rows until `risk_split_sweep_active` is 0.

## The budget

A half's exposure at the fork is unknown until the first pass has ended.

| Option | Result |
|---|---|
| Half of the budget each | A half whose accounts use more keeps that exposure, while the other can grow to its own half: the sum exceeds the limit |
| Sums per range of hashes | The boundary is a median that is known only at the fork, and every request would pay for a further sum |
| Each half may use half of the unused budget, and lowers its budget by each exposure that it sweeps | An end of day during the sweep releases the unswept exposure in both halves, so both can use it |
| **That, with the exposure as of the fork, and bulk releases withheld until the first pass ends** | Exact, and independent of the steps |

A moved account's row is never selected again, so it keeps its sums, and three saved thresholds give its open value at the fork. Until the first pass ends, both
halves report the undivided budget. A budget that an operator sets meanwhile ends the division, and the unswept exposure counts against it.
