# Overlapping the phases of a rejoin

## Problem

Both schedules of the [independent check](independent-check.md) failed on 4-core servers, because restarts missed their
gaps of 9 to 11 s. [Tuning](restart-time.md) had not changed that.

## Method

Three 4-core VMs, linked by tunnels with an MTU of 1,500. The first 24,000,000 rows of the check leave 6,400,000 open orders;
then `bench` sends 75,000 requests/s. One machine's nodes are killed for 5 s. Times are seconds from `up`, and each figure is one
restart. **Equal restarts differ by up to 4 s,** and the rest of the product changed between the series, so only figures in one
table are comparable.

## Timeline and roofline

| Phase, before any change | Order | Risk |
|---|--:|--:|
| Until the first announcement | 2.3 | 2.2 |
| New checkpoint | 0.9 | 1.0 |
| Transfer | 1.5 | 1.4 |
| Load | 1.9 | 4.5 |
| Catching up | 2.3 | 2.7 |
| Readmitted after | 9.2 | 12.1 |

The phases ran one after another, but the machine was saturated throughout. The compilers took 43% of it, and each critical
thread got about 30% of a core. So the risk load's 2.1 CPU seconds lasted 4.5 s.

The tunnels, the kernel and steal leave the nodes about 2.6 cores. With the higher compile thresholds, their processes need 21 to 27 CPU
seconds: 9 for the compilers, 9 for the four polling threads, and 3 for the loads. **That bounds a restart at about 8 s on these VMs,** however its phases overlap.

## Changes

| Change | Evidence | Effect |
|---|---|---|
| Read the newest local snapshot at the start: the risk rows, and the index's locators. The load then reads only the newer files | Most files of consecutive snapshots are equal | The load after the transfer took 0.5 to 0.9 s for order, not 1.9. For risk, 1.2 to 2.0 s follow the preload |
| Direct reads of 1 MiB, not 252 KiB | Each read waits for a core again | Part of the row above; not timed alone |
| Fetch the stable checkpoint's files during the wait for a new one; triple the initial growth of the rate | The slow start alone takes 1 s for 30 MB | Order: 1.1 and 0.9 s against 2.6 and 1.4, in turn |
| Decode all files of the chain segment by segment, while a second thread takes the page faults | They were 40% of the risk load | Risk loaded after 7.8, 9.9, 9.8 against 9.5, 10.4, over 11 |
| Run a scratch order stage until the real one is loaded | Profiling code needs 5,900 ns per request, optimized code 320 | Order caught up in 2.0, 3.7, 2.2 against 4.3, 4.7, 5.3, and was readmitted after 6.6, 9.8, 8.4 against 8.9, 10.6, 11.2 |
| Keep a loaded state that a rewind finds unchanged | A cold start loaded the same checkpoint twice | Removes a second load of 1.6 s |
| A new leader issues a checkpoint after 2 s | Each view change restarted the period of 10 s | Not timed |
| Only recurring congestion ends the fast start; larger chunks; all streams share a prefetch's last file | In run 24, a prefetch took 3.5 s beside idle cores | Not timed alone |

### Why a preload is safe

The local snapshot may be [miscomputed](simulator.md#seed-508997-a-miscomputed-snapshot-on-an-old-disk), so nothing is trusted for being local.
A locator is reused only if the announced manifest has its hash. The rows are reused only if that manifest has the newest preloaded
file. Otherwise the whole chain is read, which overwrites every row. Either way the state hash is recomputed from the rows.

## Failures and wrong guesses

- **Page faults on four threads.** Allocating 500 MB took 1.37, 1.10 and 0.87 s, against 1.44, 1.33 and 0.99 s on one.
- **The scratch stage's files on the data disk.** With them, the order replica's transfer took 1.8 to 3.6 s instead of 0.9 to 1.5, which cancelled
  the gain. They are now in memory.
- **A scratch risk stage.** It delayed the load, which is that replica's critical path: loaded after 9.5, 10.4 and over 11, against 8.4, 9.1 and 8.8.
- **Priorities.** With all compilers at nice 5, the loader's share of a core stayed at a quarter. With C2 of the sequencer and the reply replica at
  nice 19, one restart took 10.0 s, and 8.8 s with the others' at nice 8 too. The default took 6.8 s in that series.
- **Faster growth after congestion** showed no gain, and yielded too little when the congestion recurred.

## Not built

| Option | Reason |
|---|---|
| A long gap over TCP | A restarted replica has buffered everything after its new checkpoint. Paused ones returned within 3.4 s |
| A late second checkpoint | A backlog of 6 s takes optimized code under 1 s. The wait for the compiler dominates |
| Coalescing the stream to a recovering machine for 10 ms | It would save an estimated 0.7 cores, but a copy may be deferred by only 2 ms |
| Deferring index merges and the audit record's copy until the machine is active | About 2 CPU seconds, which is within the noise of a few runs. It is the next step |

## The design at that time

### Duration

While two peers work and checkpoints become stable, a replica is active within

    start + (max(preload, checkpoint + missing bytes / bandwidth) + load) x replay rate / (replay rate - request rate) + compilation

Each earlier round of a long copy adds its own checkpoint and transfer time. The terms were measured on separate 4-core VMs, which a restart
saturates, at 75,000 requests/s with 6,400,000 open orders and about 40,000,000 IDs:

| Term | Value |
|---|---|
| Start, checkpoint | 1.4 to 2.1 s, 0.2 to 0.9 s |
| Missing bytes | About 30 per request since its last checkpoint, plus up to 38 MB; with an empty disk, the [whole state](request-index.md#sizing) |
| Preload | 0.4 to 0.7 s per million open orders, or 0.03 to 0.08 s per million IDs. With an empty disk it follows the first copy |
| Load | 0.3 s per million open orders; 0.6 s for an order replica |
| Compilation, including that replay | 1 to 4 s |
