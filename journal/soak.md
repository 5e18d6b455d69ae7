# Memory and latency over a long run, and idle memory

## Problem

In 15 minutes at 400,000/s, the RSS outside the locators grew from 407 to 490 MiB (order), 232 to 278
(sequencer), 207 to 225 (risk) and 144 to 155 (reply). The last minute's p99 was 1.7 times the second
minute's, and 1.39 times in another run.

The measurements below are single runs at 100,000 to 250,000/s, mostly on four cores of a busy 8-core VM.
They show sizes and counts. Their latencies mean nothing.

## Where the memory went

Nothing leaked. From minute 1 to 7, native memory tracking showed no category growing by more than 3 MB,
except with the risk stage's ring. An order replica's live heap stayed at 74 MiB.

| Cause | Evidence |
|---|---|
| `malloc` keeps the compilers' scratch memory | A reply replica's arenas grew from 24 to 38 MiB in three minutes. One trim after the warm-up returned 7 MiB on a sequencer and 12 on an order replica |
| Garbage touches new heap until 16 MiB trigger a collection | Risk and reply replicas make about 2 MB a minute, so one tooth of that sawtooth lasts for much of the run |
| A buffer view for each written block | 17 of an order replica's 23 MB of garbage per minute at 250,000/s |
| Garbage that grows with the index | Listing the directory allocated 3.5 KB per file, twice in each snapshot cleanup. With 500 files that computes to 20 to 40 MB a minute |
| Open orders | The traffic leaves 0.7 more of them open per 1,000 requests. This is state, and remains |
| The ring fills slowly | A risk replica's 64 MiB take 18 million requests |
| The script's accounting | It subtracted the locator buffers in use at second 55 from the minute's peak RSS. Released buffers stay resident |

**Wrong guess: escape analysis fails on the polling path since traps are off,** so that sequencers make
50 to 70 MB of garbage a minute. Allocation samples showed 3 MB on a follower and 10 on the leader at 250,000/s.
The used size of the heap misleads: it counts a 2 MiB page for each core on which a thread has allocated,
and 32 MiB for one array above 256 KB. What does remain on the polling threads is an `Instant` per
reading of the wall clock and two lambdas per report, about 1 MB a minute each.

## Changes

| Change | Effect by itself |
|---|---|
| `TrimNativeHeapInterval` | Arenas after six minutes: sequencer 42 to 26 MiB, order 44 to 27, risk 37 to 22, reply 38 to 28. A trim takes about 1 ms on its own thread |
| No view per block | Removes the 17 MB a minute above |
| File names without `relativize`, and one matcher | 3,482 to 755 bytes per listed file |
| Collecting after 4 MiB of growth (not kept) | One node read its used size while ZGC was returning 40 MiB, which count as used. It then skipped nine turns and grew by 22 MiB |
| **Collecting in every turn** | No such node. It costs an idle node 0.05 to 0.07% of a core |
| `ZUncommitDelay=90` | The heap of the start-up, 10 to 17 MiB, is returned in minutes 4 to 7 |
| `ArchiveRelocationMode=0` | The same RSS, but about 15 MB of it become shared. The archive's address is no longer random |

Together, from minute 2 to 15 at 180,000/s: order 363 to 373 MiB, sequencer 221 to 210, risk 190 to 197 with
100,000 more open orders, and reply 125 to 124. Of the order stage's 10 MiB, 2 are heap. The rest is native
memory, which varies by up to 7 MiB from one minute to the next. A cleanup's garbage still grows with the file count.

## Latency

The cause is not proven. The two recorded runs have only each second's percentiles.

| Candidate | Finding |
|---|---|
| Log retention | No: it is reached in the first minute |
| The load generator's heap | No: it never collected |
| The merge of 64 runs, due at 162 s | The first run's step begins at 158 s and lasts for minutes. The second run has no step, and the four later merges of either run leave none. Each costs a replica about 2 s of CPU time, and one falls into the last minute |
| More locators per lookup | At most two more probes, which computes to 0.06 cores per replica. Over 13 minutes at 120,000/s, the order stage's CPU time stayed at 1.4 to 1.6 times the risk stage's, except in the minute of that merge. At 180,000/s it rose from 1.6 to 1.7-1.9 after that merge, so this may contribute on a saturated machine |
| The host | Likely. The second run's best 20 s (p50 1.6 ms, p99 7) began at 720 s, and its fifth minute was better than its second |
| Page cache misses | Possible in the last minutes, when three replicas' runs and locators reach the machine's 32 GB. With free memory, at most 3 lookups in 66,000 missed, and idle files stayed cached for 26 minutes |

The last row led to one defect. A read that must not block still starts the device read, with readahead.
In a file of which 30% had been evicted in pieces of 2 MiB, a miss read 33 KiB on average, and the slowest
call took 1.5 ms of the calling thread. With `POSIX_FADV_RANDOM` it read 6 KiB, and took 0.08 ms.

`benchmarks/run-soak` now reports what separates the remaining candidates: steal time, the time of a constant
loop, log write time, cache misses and reclaimed pages.

## The run at full rate

[At 400,000/s](request-index.md#sizing) after these changes, the last minute's p99 was 1.11 times the second minute's. The two worst
minutes had the slowest log writes, and one of them the most steal. A single run cannot show that the changes caused the gain.

Three roles are flat. The order replicas grew by 35 MiB from minute 2, of which 21 are heap, against 83 MiB before. The
suspect is the snapshot cleanup, whose garbage per minute is proportional to the file count. A loop over a store with
700 files, as at the end of that run, then counted the bytes that each operation allocates. Each runs every 5 to 10 s.

| Code | Cleanup | Check of the stable snapshot | Commit of a snapshot |
|---|--:|--:|--:|
| Before | 1,614 KB | 900 KB | 849 KB |
| Files keyed by their hash instead of its text, and listings by `File.list` with a prefix | 603 KB | 243 KB | 155 KB |
| **The same with `Files.list`, and no listing to find one file** | 976 KB | 158 KB | 155 KB |

The first row is 20 to 30 MB a minute, which matches the growth of the heap. The second was a mistake: `File.list` ends
silently at a read error, and a cleanup deletes the files of a manifest that it does not see. The third removes 62% of the
garbage. The rest is still proportional to the file count, and the 15-minute run was not repeated for this change.

## Idle nodes on 8 cores

The limits are 150 MB and 2% of a core. In the fourth minute after `up`, RSS and PSS in MB:

| Build | Warm-up requests | Leader | Order | Risk | Reply | Leader's CPU |
|---|--:|---|---|---|---|--:|
| Before these changes | 188,000 | 182, 152 | 180, 150 | 148, 117 | 131, 101 | 1.1% |
| After | 316,000 | 169, 125 | 149, 104 | 121, 76 | 107, 63 | 1.1% |
| After | 433,000 | 178, 134 | 158, 113 | 123, 78 | 107, 62 | 1.3% |

In the first minute the leader took 1.6 to 2.0%, because the compilers were still working. The machine was
busy; on an idle one each wake-up costs more, and 2 to 4% had been seen.

Sequencers and order replicas still missed the limit by RSS. The JVM's files, class data, code and native heap
take about 90 MB, and the warm-up left about 80 bytes per request in the ring and the index.

Two options had been rejected on a guess, and both were then built. In this table, MB are 10^6 bytes:

| Change | Warm-up requests | Sequencers | Order replicas |
|---|--:|---|---|
| None; with native memory tracking | 404,000 | 170-177 | 159-163 |
| After 30 s without a batch, a ring releases what the stable checkpoint covers | 618,000 | 130-133 | 152-156 |
| **That, and a warm-up at 50,000/s instead of 100,000/s**, on another machine | 319,000 | 134-139 | 146-148 |

| Objection | Finding |
|---|---|
| A replica that restarts could not catch up from a released ring | It starts from the stable checkpoint, and the later batches stay. Only a replica that missed that checkpoint needs a transfer |
| The first second of load would fault the ring in again | A worker does that, as for a new ring. After four idle minutes, 10 s at 400,000/s had a p99 of 11.0 ms |
| A shorter warm-up leaves the request path uncompiled | In eight alternating pairs, the p99 of the first 10 s at 400,000/s had a median of 12.5 ms before and 10.9 ms after. The worst runs were 23 and 71 ms, in minutes with a busy host. The builds differed in other commits too |

The serial collector remains rejected, because its pauses under load are 30 to 40 ms. An order replica's recent index
entries, 36 bytes per request up to 108 MiB, are state, and stay resident after real load.

## The script and its report

    benchmarks/run-soak 400000 900

The script needs Linux, Python 3.11 and `pgrep`. The traffic has retries of every age. The three order
replicas of this run write 27 GB, which fills the page cache of a 32 GB machine in the last minutes.
The report has a column per minute. Counters and sizes are read in its 55th second.

| Rows | Meaning |
|---|---|
| `p99_ms` | The p99 of all requests of the minute. The following rows summarize its 60 seconds |
| `ROLE_cores` | The CPU time of the role's three processes, with their spinning |
| `index_workers_cores`, `compilers_cores`, `collectors_cores` | The share of those threads in the nodes' CPU time |
| `steal_cores`, `reference_loop_us` | Contention on the host: stolen time, and the median CPU time of a constant loop |
| `log_write_mean_us`, `disk_*` | The sequencers' log writes, and all operations of the device |
| `*_cache_misses_per_s` | Lookups that waited for the device, over the three replicas |
| `reclaimed_pages_per_s`, `compaction_stalls`, `major_page_faults`, `machine_*` | Memory pressure on the machine |
| `ROLE_rss_mib` | The role's largest RSS without locators. Its parts are `heap`, `native` and `files`; on one or two cores, `native` includes the heap |
| `ROLE_total_peak_mib`, `log_peak_mib` | The largest RSS with locators, and the largest log directory, in any second |
| `open_orders` | Grows by about 0.7 per 1,000 requests of this traffic, and the risk stage's heap with it |

One run of commit `7f2ed1c` had an 8-core virtual machine to itself. All 362,000,000 answers matched the model, without a
refusal, view change or ejection. Sizes are in MiB:

| Minute | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 (ms) | 11.0 | 12.4 | 18.4 | 19.0 | 13.1 | 13.6 | 14.2 | 12.7 | 13.8 |
| Log directory (retention 1,024) | 1,024 | 1,024 | 1,024 | 1,024 | 1,024 | 1,024 | 1,024 | 1,024 | 1,024 |
| Locators | 65 | 129 | 248 | 372 | 491 | 615 | 739 | 858 | 922 |
| Order RSS, without locators | 373 | 374 | 379 | 382 | 392 | 389 | 396 | 403 | 409 |
| Sequencer RSS | 218 | 218 | 209 | 216 | 218 | 210 | 212 | 213 | 213 |
| Risk RSS | 205 | 205 | 199 | 201 | 200 | 200 | 201 | 202 | 202 |
| Reply RSS | 132 | 134 | 126 | 129 | 129 | 127 | 127 | 130 | 129 |

The last minute's p99 is 1.11 times the second minute's, and the worst minute's 1.53 times. An order replica's memory
outside its locators is not flat: it grows by about 0.1 bytes per request. Later builds make
[less of the garbage](#the-run-at-full-rate) that explains most of this.
