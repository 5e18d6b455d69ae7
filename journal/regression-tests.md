# Do the regression tests detect the faults of `4346c72`?

The tests were written with the fixes, so none had been seen to fail.

| Method | Meaning |
|---|---|
| R | The system test, compiled against the release's jars and without new options, fails for the fault's reason |
| R* | The same, after a step that needs a new feature or message was removed or replaced |
| M | A mutation: the test passes, and fails with the fix undone in the current code |
| S | A script reproduced the fault on a cluster of the release, over raw FIX, HTTP or the command line, and not on the current code. Alone, it does not show that the test fails |

| Fault | Test | Method | On the release, or with the mutation |
|---|---|---|---|
| A Logon with two senders | `GatewaySessionCases` | R*, S | The order opens on the other client's account |
| Password in the log | `GatewaySessionCases` | R*, S | Logged in hexadecimal |
| A deleted client | `GatewaySessionCases` | R*, S | HTTP 200, and a FIX session |
| Public segments and exports | `StatusAndFilesTest` | S | Mode 644 |
| A foreign or linked proof directory | `PrivateFilesTest` | M, S | Accepted, and written through the link |
| FIX option, multiplier and currency | `GatewayApiCases` | R, S | Ignored |
| A cancel with another symbol | `GatewayApiCases` | R, S | Cancels, and reports that symbol |
| A POST's query parameter | `GatewayApiCases` | R, S | Ignored |
| An unknown CSV column | `RequestFileTest` | S | Ignored |
| Two clients with one ID | `GatewayApiCases` | R, S | Both get New |
| Operators and old entries match any client | `RequestIdentityTest`, `Format2MigrationTest` | M | `id_conflict` |
| An undated `replay` or `submit` after a close | `RequestCommandsTest` | R, S | The balance doubles |
| Yesterday's order or cancel over HTTP | `GatewayResendCases` | R, S | `accepted`, without an effect |
| A query with a stale day | `RequestIdentityTest` | M | `not_found` |
| A query about an expired day | `GatewayResendCases` | S | "has not been decided" |
| The leader's clock is a day ahead | `ClusterSimulationTest`, `TradingDayPolicyTest` | M, S | The day closes, and FIX gets `day_closed` |
| A day's start in the future | `TradingDayPolicyTest` | M | It stays |
| A manual close before the scheduled one | `TradingDayPolicyTest` | M | Two days close |
| A repeated `end-of-day` | `TradingDayTest` | R, S | Two days close |
| Partitions on different days | `TradingDayTest`, `DayClosePlanTest` | R*, M | Exit code 0 |
| A TransactTime that is hours off | `GatewayResendCases` | R, S | Accepted, or `day_expired` |
| An unhandled record type | `ExhaustiveDispatchTest` | M | It compiles |
| A message from the wrong role | `TransportRejectionTest` | M | Delivered |
| `status` with low or full disks | `StatusAndFilesTest`, `StatusSimulationTest` | R*, M, S | "accepts requests" |
| `status` with the kill switch | `StatusAndFilesTest` | R, S | "accepts requests" |
| A monitor that reaches no node | `MonitorServerTest` | M, S | Reports an outage, and no age |
| `bench` on a live cluster | `RequestCommandsTest` | R*, S | It deposits |
| `replay` beside a gateway | `RequestCommandsTest` | R, S | It fences the gateway |
| A reverted sequencer | `ClusterSimulationTest` | M, S | The acknowledged deposit is lost |
| A reverted log of equal length | `WitnessCheckTest` | M | Accepted |
| A gateway that saw lost decisions | `RollbackDetectorTest` | M, S | It keeps running, and requests time out |
| `audit` after the log is trimmed | `AuditRecordTest`, `RecordStoreTest` | R, M, S | No row, and exit code 0 |
| A failed archive copy and a restart | `ArchivingDiskTest` | M, S | The archive is renamed, and `audit` lacks 4,213 entries |
| Open orders exhaust the heaps | `MemoryLimitTest`, `OpenOrderLimitPolicyTest` | M, S | With 192 MiB, all three exit after 2,931,472 orders |
| The exit code without memory | `NodeMemoryTest` | M, S | 3 |
| Rows for unfunded accounts | `RiskRulesTest` | M | The table fills |
| A spare that is too small | `HostAgentTest` | M | It gets the slot |
| An immediate FIX reconnect | `GatewaySessionCases` | R, S | The Logon fails |
| A FIX client that never reads | `GatewaySessionCases` | R*, S | Stays connected; 46 log lines for 60,000 orders |
| `replay` refuses as `overloaded` | `RequestCommandsTest` | R | Refused |
| JSON exponents | `GatewayApiCases` | R, S | HTTP 400 |
| CSV exponents | `RequestFileTest` | S | Exit code 2 |
| A host file's title and column order | `HostFileTest` | S | "cannot be resolved" |

The script shifted one sequencer's clock with libfaketime, filled a tmpfs, and reverted a sequencer by copying its data and
proof directories. The systemd unit and the alert rules were not run.

## What it found

- Failing is not enough. Six tests first failed on the release for another reason, such as an unknown configuration key
  or a client that was added after the gateway's start.
- The simulator's revert scenarios pass if the witness check compares only lengths. `WitnessCheckTest` now fails then.
- No test covered the exhaustive switches, the text of a query about an expired day, or the audit record's default size.
  Several switches on record and message types still had a default case.
- During the outage after a revert, `status` blamed a disk with 78 GiB free.
- A new test cluster is available before its first record commits, so the guard for `bench` refused it. That broke the
  warm-up of a large `replay` in two of two runs, with only a warning.

Two reproductions missed at first. A heap of 192 MiB held 1,800,000 orders. The archive survived a failed copy that lasted
until the restart: the fault needs a later segment to be copied first.

## The tests of each promise

Names in lower case are chaos scenarios, and the checkers run in the simulator.

| [Promise](../docs/concepts/guarantees.md) | Tests |
|---|---|
| P1 | `CommitTest`, `LinkConfirmationTest`, `DeferredCopyTest`, `ConfirmationTest`, `GatewayDeliveryTest`, `ConfirmationChecker`, `ModelChecker` |
| P2 | `RequestIndexModelTest`, `RequestIdentityTest`, `RequestCommandsTest`, `RetryChecker`, `gateway-twice` |
| P3 | `DigestComparisonTest`, `DigestChecker`, `wrong-decision-STAGE` |
| P4 | `SessionProtocolTest`, `GatewayOrderChecker`, `HistoryChecker` |
| P7 | `ViewChangeTest`, `LogChecker`, `partial-delivery` |
| P11 | `RecoveryTest`, `LogStoreTest`, `power-loss-all`. The simulator also drops unsynced writes |
| P12 | `RecoveryTest`, `RevertedSequencerScenario`, `RejoinTest`, `CorruptFileTest`, `FileScrubberTest`, `ClusterFuzzersTest`, `disk-old`, `disk-empty`, `disk-corrupt` |
| A slot moves to another machine without breaking a promise | `SlotOccupancyTest`, `ReplacementRulesTest`, `ReplacementTest`, and the simulator's replacement, migration and forgotten-fence scenarios |
| P5 | `GatewayOutcomeTest`, `FailureDetectionTest`, `DelayChecker`, `majority-lost-ROLE`, `leader-killed` |
| P6 | `ConfirmationTest`, `BrokenChainsScenario`, `DelayChecker`, `replicas-killed`, `replicas-paused` |
| P8 | `LossMatrixTest`, `MembershipPolicyTest`, `LossBesideFaultyPeerTest`, `PacketLossSimulationTest`, `loss-into-X`, `loss-from-X` |
| P9 | `RejoinTest`, `CheckpointSelectionTest`, `ProgressChecker`, `rejoin` |
| P13 | `TradingDayPolicyTest`, `ClockScenario`, `TradingDayTest`, `leader-clock-ahead` |
| P10 | `RequestIndexTest`, `BatchWindowTest`, `FlowWindowTest`, `GatewayOutcomeTest`. The simulator runs with tiny bounds |
| P14 | `MemoryLimitTest`, `MemoryBudgetTest`, `OpenOrderLimitPolicyTest`, `HostAgentTest`, `NodeMemoryTest` |
| Only a fill can take an account's exposure above its balance | `RiskRulesTest`, `ModelChecker` |
| A refused attempt is never applied | `GatewayOutcomeTest`, `majority-lost-ROLE` |
| A dated request is never executed on another day | `OrderStateMachineTest`, `GatewayResendCases` |
| A FIX or HTTP resend gets the original decision through any gateway | `GatewayResendCases`, `TradingCalendarTest` |
| A FIX or HTTP client uses only its own accounts | `GatewayApiCases`, `ClientRegistryTest` |
| A gateway's key cannot act as a node, an operator or another gateway | `TransportRejectionTest`, `BulkTransportTest` |
| Malformed client input stops no node | `RecordValidatorTest`, `DatagramFuzzerTest`, `StagesFuzzerTest` |
| A risk control takes effect at one sequence number, survives restarts, and blocks no cancel | `RiskRulesTest`, `OperatorCommandsTest` |
| The audit exports every decision that was asked for, or fails | `AuditRecordTest`, `OperatorCommandsTest` |
| The feed delivers only confirmed decisions, without a gap or a repeat | `FeedChecker` in every simulator seed, `RouterTest` |
| A file of an unknown format version is refused and kept | `FileStoreTest`, `LogStoreTest`, `DataDirectoryCompatibilityTest` |
