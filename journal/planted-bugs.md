# Planted bugs

Passing seeds say little about a mechanism unless a bug in it would fail them. So each bug below was compiled alone
over commit 552cfc17, and never committed. Earlier plants are in [the data path](data-path.md#planted-bugs) and
[the slow leader](slow-leader.md#a-planted-bug).

The cells count failed seeds: of `scripts/simulate 1 30`, or of seeds 1 to 10 of a named scenario or a test. Without a
plant, those 30 seeds passed. So did 10 seeds of each method of `UnexpectedRepairTest`, and 40 on commit 83baf2e4.

| Mechanism | Bug | General seeds | Named scenario | New: `UnexpectedRepairTest` |
|---|---|---|---|---|
| Incremental snapshots | `removeRow` sets no dirty mark | 9: `ProgressChecker` | | 10 |
| | A row that changes during a snapshot gets no undo entry | 9: `ProgressChecker` | | 10 |
| | The chain drops its oldest required file | 9: `ProgressChecker` in 6, a node's exit in 3 | | 10 |
| | The chain loads newest first | 10: `ProgressChecker` | | 10 |
| Leader handover | If all three members respond, the successor keeps its own log and merges no tail | 2: `LogChecker`, and an invariant of `ViewStart` | **0** of `LOSSY_HANDOVER` | 10 |
| | A slow leader never hands over | 0 | 4 of `SLOW_MACHINE`: its own check in 2, `DelayChecker` in 2 | |
| Confirmation at the gateway | One reply suffices | 30: `ConfirmationChecker` | | |
| | Two replies are not compared | 2: a wrong decision in the load's check | | |
| Deferred copies | A deferred copy has marks but no batches | **0** | **0** of `BROKEN_CHAINS` | 10 |
| | Copies and their heartbeats are deferred by 200 ms | 0 | 9 of `BROKEN_CHAINS`: `DelayChecker` | |

## Repairs hide bugs

The checkers judge answers and progress, and the product repairs much by itself:

- A wrong snapshot fails its state hash, and the replica recovers as from a corrupt disk. No snapshot bug gave a wrong
  answer, and two thirds of the seeds passed.
- The replicas contradict the successor's short log, as if its disk had been reverted, so that view never starts.
- A receiver that gets marks without batches sends a NAK, and has them within the 10 ms bound.

`UnexpectedRepairTest` therefore runs each mechanism without the fault that its repair is for, and requires that the
repair's counter stays unchanged. The general seeds cannot require that, because they inject those faults.

A wrong guess: that the simulator's tables are too small for chains of several files, so that the chain bugs would need
long-lived orders. The usual load and such a load both caught them in 10 of 10 seeds, and the test keeps the usual one.

The simulator detects uncompared replies only rarely. `GatewayDeliveryTest.needsEqualRepliesFromTwoReplicas` fails on
that bug directly.

## The front ends

Each bug ran against the seeded input that `mvn verify` gives each [fuzz target](fuzzing.md#the-front-ends).

| Bug | `fix`, `http` | `fix-requests` | `http-requests` |
|---|---|---|---|
| An empty password is accepted | Missed | Caught | Caught |
| An integer's fraction is dropped | Missed | Caught | Caught |
| A repeated FIX tag has its first value | Missed | Caught | |
| The log quotes a wrong TargetCompID, which may be a password | Missed | Caught | |
| A FIX report that waited for an earlier one is not sent | Missed | Caught | |
