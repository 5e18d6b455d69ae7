# The deterministic simulator

## Problem

The promises must hold under combinations of faults that a real cluster meets too rarely, and too
irreproducibly, to debug. The production code has to run under a seed, at well below a second per run.

## Blocking jobs on one thread

Disk and TCP calls block on worker threads. Running each worker as a coroutine would interleave them
exactly, but needs an internal JDK API or a thread switch per call; it was not built. Instead a job runs
within one event, at a random point of its simulated duration. At a crash, a job that has not run yet
runs with a random budget of disk operations and is then unwound. So a crash falls between any two calls,
and a synchronous write can tear. The price is that races between threads go untested.

## Wrong decisions and the digest checker

An injected wrong decision must differ from its peers without failing the comparison of digests. The
observer marks that replica's state as tainted, and so too every state that consumes its output. A
tainted state confirms nothing, may never be loaded from a snapshot, and must be gone at the end.

## Planted bugs

Each bug is a one-line change, compiled over commit 558fcbe. Seeds 1 to 500 all pass without it. Names in
capitals are the kinds of `PromiseViolationException`.

| Bug | Class | Failing seeds | Caught by |
|---|---|--:|---|
| Commit on one disk | `CommitTracker` | 63 | `LogChecker` 61, an invariant 1, `ProgressChecker` 1 |
| The longest log wins a view change | `LogSelection` | 6 | The log's own hash chain invariant, before any checker |
| Unproven disks count toward a quorum | `LogSelection` | 1 | `LogChecker` |
| Every disk counts as proven | `DiskCheck` | 5 | An invariant 3, `ProgressChecker` 2 |
| Log writes are not synced | `SpareSegment` | 92 | `ProgressChecker` 91, `LogChecker` 1 |
| No fencing: an old session's requests are stamped | `SessionIntake` | 10 | `WRONG_DECISION` 6, `SEQUENCE_ORDER` 2, others 2 |
| Requests after a gap are stamped | `RequestQueue` | 305 | `INCONSISTENT_RETRY` 170, `WRONG_DECISION` 112, others 23 |
| Marks are merged without comparing digests | `Confirmation` | 83 | `WRONG_DECISION` 64, `ConfirmationChecker` 18, others 1 |
| Replies do not wait for the order stage's marks | `Confirmation` | 174 | `ConfirmationChecker` 150, `WRONG_DECISION` 24 |
| Replies wait for all three risk replicas | `Confirmation` | 4 | `DelayChecker` |
| The gateway trusts a single reply | `ReplyVotes` | 155 | `ConfirmationChecker` 121, `WRONG_DECISION` 34 |
| The gateway reports a timeout as refused | `RequestWindow` | 157 | `WRONG_DECISION` 107, `REFUSED_BUT_APPLIED` 35, others 15 |

No planted bug reached `DigestChecker` or `GatewayOrderChecker` first. Unit tests show that they can fail.

**Wrong guess: faults at random times are enough.** With only that schedule, "longest log wins" and
"unproven disks count" each survived 100 of 100 seeds. Both need a second fault within milliseconds of an
election. A schedule that changes the faults just after each election, and a fault that separates a
leader from its peers but not from its gateways, exposed them. The rarest planted bug still shows in only
1 seed of 500, so the 15 seeds of `mvn verify` are no substitute for a long run after a protocol change.

## Seeds that failed

A seed replays only on its commit, so a product bug also gets a test of its own.

| Seed | Near commit | Cause |
|--:|---|---|
| 115 | 3ad7606 | The fault injection. It replaced a decision by `overflow`, which changed nothing when the order was rejected for that or an earlier cause anyway |
| 1415, 1760 | d1ecc45 | The checker. It counted a whole batch as tainted, although the records before the wrong decision were correct and rightly answered. Those records are now compared too |
| 240 | a517dfa | The gateway library. Retries after short timeouts sustained an overload; see [gateway-library.md](gateway-library.md) |
| 49685 | 558fcbe | The sequencer. A checkpoint logged before a rewind became stable after it, so the log was trimmed to a point between the rewind's checkpoint and its entry. After a restart all three members applied that entry again, and tried for ever to replay trimmed entries. Fixed in ac4acd8 |

The first long runs were killed at 5 to 11 GB each. With the default heap limit, full collections were
rare, and only they free the native memory of crashed nodes. With a 1 GB heap a JVM stays near 1.4 GB.

## Cost of a seed

With the replacement scenarios, one JVM with eight threads took about 1 s per seed and core. The profile is flat:
HMAC 15%, the event queue 7%, the simulated network 6% and the simulated disk 3%. So no code was changed.
Seeds 1 to 200 on two cores of a busy VM, one run each, with equal counters in all:

| Threads | Young generation | CPU time, with compilation | Of that, collections |
|--:|---|--:|--:|
| 2 | 1 GB | 131 s | |
| 2 | 1 GB in transparent huge pages | 142 s | |
| 2 | The same, with compact object headers and `-Xms3g` | 134 s | |
| 8 | 1 GB | 214 s | 27 s in 125, with a final heap of 6.7 GB |
| 8 | **4 GB** | 230 s | 5.5 s in 18, with a final heap of 4.6 GB |

Eight running clusters overflow a young generation of 1 GB, so it now grows with the cores. The gain in total time is
not shown: the last two rows oversubscribe the cores, and their totals differ the other way.

## Long runs

Eight single-threaded JVMs on an 8-core VM take 12 minutes for 20,000 seeds: 0.29 s per seed and core.

| Commit | Seeds | Failures |
|---|---|--:|
| 22ecb4d | 10,001 to 30,000 | 0 |
| 558fcbe | 30,001 to 50,000 | 1 |
| 4ef17b5 | 50,001 to 62,000 | 0 |
| a6580f9 | 62,001 to 82,000 and 200,001 to 220,000 | 0 |
| 9d9e354 | 200,001 to 220,000 | 1 |
| 3787556 | 300,001 to 320,000 | 1 |
| fe02f2e | 400,001 to 420,001 | 1 |
| aa7d9d6 | 500,000 to 519,999 | 1 |

The first run covered 38 simulated hours, 1,119,000 faults, 209,000 ejections as counted by the three
sequencers, 59,000 snapshot transfers, 27,700,000 checked answers and 289,000,000 digest comparisons. Its
rarest branches:

| Counter | Seeds |
|---|--:|
| `log_read_failures_total` | 22 |
| `log_corrupt_reads_total` | 78 |
| `log_merged_entries_total` | 121 |
| `link_throttled_naks_total` | 194 |
| `log_torn_writes_total` | 214 |

Four counters stayed at 0. Three need a hostile client (an invalid message, a forbidden type, exceeded
credit), and one a replaced slot.

### Seed 213,777: a rejoin that was always too late

A replica waited 200 ms between two loads, and this seed's checkpoints were 200 ms apart. Each load therefore
began just after the batches behind its checkpoint had left the tiny rings. The delay now applies only to
loading the same checkpoint again. With that change alone, the seed has the same history up to there, and passes.

### Seed 314,726

It replays on 3787556. No answer is wrong, but the reply stage never recovers:

1. reply-3 is paused, so only reply-1 and reply-2 hold the stable checkpoint.
2. Bit flips hit two old decision pages of reply-1. A load checks only their footers, so it becomes live again.
3. reply-2 returns with an old disk. One page now has no intact copy, and neither peer can load the checkpoint.

The simulator damages a second disk only after the first node has recovered, and reply-1 only seemed to have. So
the fault is the product's. A replica now [verifies its files](replica-recovery.md#corruption-that-a-load-does-not-read)
after a load. The seed passes, but the new worker also changes its history, so `CorruptFileTest` constructs the case.

### Seed 415,424: the checker's upper bound of the day

The final audit found an account without its five open orders. The cluster was right: the day had closed 40 ms earlier,
while the gateways received nothing. The checker took their last known day as an upper bound, but a reply can
overtake the status that announces a new day. It now sends a dated request after such an answer, and accepts the
answer only if that proves a later day. The seed has the same history up to there, and passes.

### Seed 508,997: a miscomputed snapshot on an old disk

risk-1 made a wrong decision, wrote a checkpoint, was outvoted and recovered. It later returned with an old disk, and
replayed from that disk's newest checkpoint, whose digest no sequencer had announced. Its digests then differed from its
peers'. A risk replica now replays only from the last three stable checkpoints, whose digests the sequencers announce.
The seed has the same history up to there, and passes. `CheckpointSelectionTest` constructs the case.

That was the only failure in seeds 500,000 to 519,999 on `aa7d9d6`. Seeds 600,000 to 619,999 then passed on `b09c7fc`, and
700,000 to 719,999 on `ee9b044`.

## Slow machines, and what backs the regression seeds

Random schedules had no delay, jitter or slow processor, so no handover overlapped another fault, and five scenarios ran only on request.
With those in the mix, 10,400 mixed and 1,150 small-machine seeds ran on six builds. Two failed, both in the test code:

| Seed | Cause |
|--:|---|
| 720,198 | The simulated subscriber took a new ID after every failed poll, and filled the sequencers' subscriber tables |
| 730,148 | A retry with an assumed day got the next day's decision. The checker did not expect that the assumed day held its lost attempt |

A regression seed's history changes with any timing, so each product bug needs a test that constructs its case:

| Seeds | Test | Fails with the fix reverted |
|---|---|---|
| 93, 5144 | `RegressionScenarioTest` | Yes |
| 594, 1778 | `RegressionScenarioTest`, with the simulated supervisor only | Yes |
| 240 | `GatewayOutcomeTest.refusesRetriesWhileATimedOutRequestIsUnanswered` | Yes |
| 49,685 | `StreamTest.replaysOnlyRetainedLogAfterRestartWithOldRewindEntry` | Yes |
| 213,777 | `RejoinTest.newerCheckpointIsLoadedWithoutTheReloadDelay` | Yes |
| 314,726 | `CorruptFileTest.restartedReplicaReplacesACorruptFileThatItsLoadAccepted` | Yes |
| 508,997 | `CheckpointSelectionTest.miscomputedLocalCheckpointIsNeverLoaded` | Yes |
| 720,198; [1257](bugs/bug-checkpoint-timers-restart.md) | `RegressionScenarioTest` | Yes |
| 730,148 | `LostAttemptCheckTest` | Yes |
| [1229](bugs/bug-audit-silent-damage.md) | `AuditRecordSimulationTest` | Yes |

Seeds 115, 1415, 1760 and 415,424 were defects of the test code.

## The design at that time

### The simulator

The simulator runs the production nodes and the gateway library on one thread, with a simulated clock,
network and disks. A seed determines the settings, the requests, the faults and every delay. It replays
exactly on the same commit; any change to the timing of the code gives it another history. A seed takes
0.5 to 1 s on one core, and covers about 7 s of simulated time.

Each run starts a cluster, funds the accounts, sends generated load, injects faults, ends them, and waits
for recovery. It then resolves every unknown outcome and compares every account with a model.

| Scenario | Share of seeds | Settings | Faults |
|---|--:|---|---|
| Random faults | 37% | Random and tiny, so that rings wrap, logs are trimmed and indexes merge. One or two partitions | A random subset of the kinds, overlapping, for 4 s |
| Failovers | 18% | The same | The sequencers' faults change just after each election |
| Single fault | 9% | The defaults | One fault, with its time bound checked |
| Replacements | 28% | Tiny, with four spares | Slots move by command and by refill, with other faults just after each commit. Then old occupants return while disks are lost or restored |
| Migration | 0.6% | The defaults | All 12 slots move within the 1 s bound. Then all machines lose power, only the spares return, and the gateways restart with the initial configuration |
| Forgotten fence | 0.6% | The defaults | A sequencer with an old disk reaches only a deposed leader and a replaced occupant |
| Reverted sequencer | 0.6% | The defaults | A sequencer's disk and proof are reverted while the other holder of its newest entries is down |
| Slow machine | 1.2% | The defaults | The leader's machine has a delay, jitter, a slow processor or disk, or a flapping link. Requests are fast again within 2 s |
| Lossy handover, slow spare, clocks | 1.2% each | The defaults | A handover under loss; a slot that must move again; a wrong clock |
| Broken chains | 1.2% | The defaults | One replica fails on each of three machines, and no request waits over 10 ms |
| Fleet | 0.2% | 6 partitions and 15 spares in three domains; 300 nodes with `--fleet 25 --threads 1` | Three machines and a spare die. Their slots must spread evenly |
| Small machines | Only with `--small-machines` | The defaults, 100 or 200 gateways, and three machines that take 60 to 200 µs per datagram | 1% loss, and two machines that fail in succession. No request may be refused or take over 1 s |

### Faults

| Area | Kinds |
|---|---|
| Processes | Crash or power loss of a node, two or three of a group, a machine, or all; pause; clock offset and rates from 0.5 to 2; a wrong decision |
| Network | Isolation; one-way and partial partitions; loss into or out of a process; loss, delay, duplication and reordering on all links; bit flips |
| Slow machines | Delay, jitter, a slow processor |
| Disks | Stalled, slow, full, failing syncs; empty, restored from a backup, bit flips |
| Clients | Gateway restart, two processes under one gateway ID, end of day |

A crash stops a disk job between any two calls. A power loss also drops a random subset of the unsynced
512-byte sectors and directory operations. Data is destroyed on one node of a group at a time.

### Checkers

| Promise | Checker |
|---|---|
| A request is answered only after a majority of every stage has applied it correctly | `ConfirmationChecker`, on a stream of account queries |
| Every answer is right, and nothing acknowledged is lost | `ModelChecker` |
| An ID has one decision, which every retry returns | `RetryChecker` |
| A gateway's requests are applied in order | `GatewayOrderChecker` |
| The total order agrees with real time, and a refused attempt is never applied | `HistoryChecker` |
| A stage's replicas have equal digests at every sequence number, and after every snapshot load | `DigestChecker` |
| No view change, power loss or bad disk changes a committed entry; stages see only committed entries; a view has one leader | `LogChecker` |
| The failure and rejoin of a replica delay no request over 10 ms, and those of a sequencer none over 1 s. Nothing is refused | `DelayChecker`, on a stream of account queries |
| Without a majority, requests are refused within 1 s. 1% loss ejects that node and no other | `SingleFaultScenario` |
| After the faults, requests are decided within 10 s, and all nodes become active without an operator | `ProgressChecker` |

A run also fails if a node exits, unless an injected I/O error caused that. A repair can hide a defect from these
checkers, so `UnexpectedRepairTest` requires that three repairs stay unused without their faults.

### Simulated I/O in unit tests

The module `simulated-io` is a test dependency of the other modules. Tests that need the transports of
nodes and clients open them with `SimulatedPartition`.

```java
Simulation simulation = new Simulation(seed);
SimulatedProcess process = simulation.createProcess("sender"); // An Environment.
SimulatedDisk disk = simulation.createDisk();
process.start(agent);
simulation.getNetwork().setOutboundLoss("sender", 0.1);
assertThat(simulation.runUntil(condition, Duration.ofSeconds(1))).isTrue();
```

## Cost of a seed with encryption, speculation and sites

A seed now simulates 7.3 s and costs about 2.3 core-seconds. The profile is still flat: SHA-256 10%, the event queue 7%, the network's lookups 7% and AES 5%; collections
take 1%. Seeds 1000 to 1159 on two threads, with the three variants running at once on an overloaded VM. All counters are equal in the three.

| Variant | CPU time, with compilation |
|---|--:|
| Before | 382 s |
| A sorted array instead of the heap of events, and one lookup of the link per datagram | 368 s |
| That, with transparent huge pages, compact object headers and `-Xms5g` | 333 s |

Cheaper ciphers would save at most 15%, and the simulator would no longer run the production code, so they were not tried.
