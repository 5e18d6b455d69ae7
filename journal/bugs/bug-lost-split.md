# A parent that had lost its split owned the child's accounts again

**Problem.** After `accept-data-loss`, a parent's log could end before its `SplitCommitted`. The child survived, so both decided for the same accounts.
A client with the current `cluster.toml` refused the parent, and one with an older file used it.

| Option | Assessment |
|---|---|
| The command refuses | It runs on one machine, and cannot know which of the three logs the group will choose |
| The parent logs the split again | The fork would have two sequence numbers, and the child has decisions that the parent has lost |
| **The sequencers compare their log with `cluster.toml`** | Chosen. Once caught up, a primary that lacks one of its own splits reports itself unavailable, and its leader appends nothing |

A supervisor stores a split up to 1 s after the commit, which is just the part of a log that is most likely lost. So `accept-data-loss` first asks a pending child
whether it has forked, and stores the answer. `restore` makes the same comparison for each partition of a backup. `SplitProcedureTest` covers the first two.

**Not covered:** machines that are reverted together with their `cluster.toml`. Only the child and newer clients know of the split then.

## A cancel of a lost order

After a promotion, such a cancel gets `unknown_order`, and the operator's replay then reopens the order. Refusing all cancels until `reconcile` would also stop those of the
surviving orders. Refusing only those of unknown orders needs an index lookup that misses old good-till-cancelled orders, and does not cover mass cancels.
So the rules are unchanged, and the procedure has a step that repeats the cancels.
