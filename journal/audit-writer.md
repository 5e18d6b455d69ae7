# The audit writer at 5,000,000 requests/s

## Problem

The writer took 15% of a core at 400,000/s, and limited a partition to 2,700,000/s. Polling threads waited 3 to 10 ms in the
run queue, and it was the suspect.

## The limit

Standard traffic in the new records is 34.4 bytes per request with its decision. CPU time per request in blocks of 64 KiB, the
best of three passes over 3,000,000 requests:

| Zstandard level | Bytes | ns |
|---|--:|--:|
| 1, as before | 20.6 | 146 |
| -1 | 21.5 | 139 |
| **-5** | 24.2 | 97 |
| **-20** | 29.5 | 58 |
| -100 | 33.4 | 16 |

A reused context changed nothing beyond the noise, and smaller hash tables were on the same curve. Writing costs 0.6 to 0.8 ns
of CPU per byte. Waiting for each 64 KiB of write-back made that 1.1 to 1.5 ns of CPU and 3.1 to 3.9 ns of wall time. So the
floor without compression is about 25 ns per request, and level 1 with its waits needs 210 ns.

## Changes

A scratch harness fed the real ring and writer from a thread that polls every 100 us, on a 32-core VM that other builds
shared. Each row adds to the one before.

| Change | 400,000/s: share of a core, bytes | Unlimited: requests/s, ns of CPU |
|---|---|---|
| Before, with the new records | 11.7%, 11.8%; 20.5 | 3,410,000 at 234 when the machine was quiet; 1,780,000 to 2,580,000 otherwise |
| Level -20 from a backlog of 1 MiB; write-back in 128 KiB | 10.2%, 11.5%; 20.5 | 5,660,000 at 117 when quiet; 3,270,000 to 4,850,000 otherwise |
| Level -5 without a backlog | 7.8%, 7.9%, 10.7%; 24.0 | The same |
| Write-back overlaps the next blocks; a sleep after every block | 10.2%; 24.0 | 3,500,000 to 5,200,000 on the busy machine |

On separate emulated servers, write-backs of 128 KiB caused three quarters of the disk's gaps over 300 us at 400,000/s, so they
are 64 KiB again. The result, with old and new run alternately:

| | Before | After |
|---|---|---|
| Unlimited: million requests/s | 3.35, 3.11, 2.89 | 6.62, 6.65, 6.00 |
| Unlimited: ns of CPU per request | 224, 227, 250 | 102, 105, 108 |
| 400,000/s: share of a core | 10.2%, 11.3% | 7.9%, 8.6% |

Level -5 stores about what the previous release did, 24 to 28 bytes. The backlog selects the level, so a machine that is short
of CPU gets the cheap one without a setting.

The ring had 8 MiB, which is 46 ms at 5,000,000/s. It now takes pages of 64 KiB while the writer is behind, up to 44 MiB. A
cluster whose writer keeps up never takes more than 8 MiB. The decisions of an entry are counted eight at a time.

## Wrong guesses

- **Blocks of 32 KiB** shortened the slices' p99 from 0.71 to 0.46 ms, but raised the cost from 11.7% to 13.6%: each block starts
  with cold caches after its sleep.
- **The long waits are not the writer's.** With both threads on one core, `perf record -e sched:sched_switch` showed no slice of
  the old writer above 2.1 ms. In the 84 waits of the polling thread over 2 ms, the C2 compiler ran for 306 ms, C1 for 10 ms and
  the writer for 3.5 ms. At 2,000,000/s the sleep after every block took the slices' p99 from 1.0 to 0.16 ms, and the longest from
  2.1 to 1.2 ms.

## What stands in the way

Zstandard is 60% of the writer's time at 400,000/s, and mostly finds the repeated prefixes of IDs. A codec that knows the fields
could do that in one pass, but needs a new block format, and a second class that knows the request layout.
