# Versions, and upgrades without a stop

**Problem.** Every upgrade stopped all nodes and gateways. `RulesVersion` logged the leader's own version, so one upgraded
leader would have stopped both old order replicas, and about 20 handlers demanded an exact length. What matters now is that
0.4.0 is a correct *old* build, because it cannot be changed later.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a stage get the version? | From each batch's header. It needs no state, and a rewind can cross the activation | A field in each stage's state: three more snapshot fields, and audit files would need the history |
| Who checks that all nodes support it? | The leader. It answers the operator's `ActivateVersion` with `VersionActivated`, and declines by naming the old version | Only the command: a record with version 99 would stop every node (P14). A request that stays pending would activate by surprise, in the middle of a later rollback |
| How do replicas and clients learn it? | From any node's envelope | `ClusterState`, which a batch can overtake |
| When does an old node stop? | At its marker file, at the entry, or once two nodes have sent in a newer version | At the first such datagram: one faulty node could stop the others |
| How do two `restart` commands exclude each other? | Each sets a flag for 5 s on its own nodes, and then reads the peers' | A logged ejection for maintenance: a new cause, with its own expiry if the command dies |
| An old subscriber meets a new field | It fails, and names the version | Translating the feed, which would break its hash chain. Before, it would have shown an accepted order as `invalid` |

The envelope grew by two bytes: the version and a key ID. `SessionOpened` has no version yet: a later build can append one
to `OpenSession`, and its absence means 1.

**Test.** `testing/next-build` wraps the stages with a version 2 that has another rule, record code, state hash, snapshot
names and message length. `UpgradeScenario` passed 270 seeds, with a crash in every restart, and a crash, a power loss or a
rewind during the activation. The first scenario was meant to rewind by crashing a whole stage. The counters showed 0
rewinds in 150 seeds, because the upstream rings covered the gap, so it now makes two replicas disagree.

**Real processes.** `benchmarks/run-upgrade 3 4 105`, at 400,000/s, with 48,000,000 checked answers per run:

| Run | Refused | Slowest during the steps | Slowest of the run | p99 of the run | Waiting for the host's CPUs |
|---|--:|--:|--:|--:|--:|
| 1 | 0 | 28 ms | 28 ms | 5.4 ms | 0.5 s |
| 2 | 0 | 23 ms | 142 ms | 23.3 ms | 132 s |
| 3 | 0 | 36 ms | 45 ms | 6.1 ms | 37 s |

The 142 ms came about 22 s after the activation, in a period in which every second was slow. The host is the probable
cause, but that is not proved. These runs include the wait for warm peers, whose gain by itself was not measured.

On a single machine with 3 busy cores and 10,000/s, nothing was refused, but the maximum was 344 ms, against 80 ms without a
restart. Killing four nodes at once, without starting any, delayed requests by 272 ms, and killing them 5 s apart by nothing
measurable. So the cause is probably the kernel's work at their exit, and a single machine now stops them one after another.
That gain is unproved: the next run, beside a load average of 65 on 32 cores, refused nothing but had a maximum of 749 ms. Such
a small machine has no warm-up, so `restart` does not wait for warm peers there.
