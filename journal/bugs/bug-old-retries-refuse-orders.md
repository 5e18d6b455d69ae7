# A gateway's old retries made it refuse its new orders and cancels

**Found by** a review of the journal and the code (a model), in the measurements of [read charging](../read-charging.md).

**Cause.** The leader paced such a session at 1,250 disk reads/s, to protect the latency of the others. Requests keep their order, so new ones waited behind the retries.
Above that rate the queue only grew, and the gateway refused everything as `overloaded`, while the disk had capacity left.

**Fix.** While over 256 requests wait, the leader adds no delay, and has four times as many reads in flight. It still stamps a request only after its reads.

| Option | Why not |
|---|---|
| Let new requests overtake retries | It breaks the gateway's order: only the read shows that a request is a retry |
| Always send 256 requests ahead | On a slow disk they time out, and are stamped without their reads, which stalls every gateway |

**Cost.** The other gateways' latency rises during such a backlog. These runs had all nodes on one 32-core virtual machine, `--traffic cold-retries --rate 500000 --seconds 10`,
and `benchmarks/evict-files` every second. The old rate is that of cached reads, so the eviction had little effect. No other gateway refused a request.

| Commit | Retries decided per second, of 100,000 | Their p99, ms | The others' p99, ms |
|---|---|---|---|
| d13656dc | 30,283, 30,237, 29,917 | 7,188, 7,193, 7,225 | 2.6, 2.2, 3.5 |
| b0dcb810 | 76,365, 77,449, 74,809 | 377, 398, 355 | 6.7, 7.4, 6.9 |

**A second fix.** A review of the journal and the code (a model) found that this broke the promise that such a session delays only itself. A backlog is paced again, at the
25,000 requests/s of cached reads, which exceeds a gateway's share of the peak load. Cached reads have the pace and the window of the first row again. Disk reads have 16 in flight.
Neither was measured again.

**What remains.** Faster retries are an overload like any other. No other session waits for a backlog's reads, but they share the disk with the log:
[5,000 disk reads/s](../read-charging.md#measurements) raised the others' p99 from 1.9 to 3.4 ms. Requests keep their order, so the only alternative is to refuse that gateway's cancels.

**Tests.** `PrefetchGateTest.aBacklogAdvancesAsFastAsItsReadsEnd` and `aBacklogIsStillPaced`. `aBacklogKeepsThePaceOfDiskReads` is expected to fail: it asserts the opposite of the first on the same run.
