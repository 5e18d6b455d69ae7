# The request index

## Problem

The order stage must recognise any of 1,000,000,000 IDs a day in 3 bytes of memory and 32 bytes of
disk each, at 800,000 inserts/s or more (goal: 2,000,000). Its writes share a device with the
sequencer's synchronous log. Replicas should write identical files, and a load must take seconds.

RocksDB 11.8.1 was measured before this work, with random 16-byte keys in batches of 100. Its best
configuration (hash-linked memtables, 4 flush and 3 compaction threads) fell from 505,000 to 361,000
keys/s in three minutes on 3.8 cores. Our keys are uniform, written once and dropped a day at a
time, so a special structure should do much better.

## Layouts

All times are from AMD EPYC virtual machines on which a dependent cache miss costs 190 to 390 ns, an
overlapped one 13 to 20 ns, and repeated runs differ by 15% or more. The Bloom rows are from
`benchmarks/run-storage bloom` (two runs, 2^26 keys, 22.6 bits each, the filters alone). Only the
last layout was built in full. The last two columns are computed.

| Layout | New ID | False positives | Reads per old ID | Bytes written per ID |
|---|---|---|---|---|
| Unmerged runs, a Bloom filter each: 64 of the 954 needed | 3,300-4,000 ns | 0.52% | 1 | 31 |
| Runs merged 8 at a time, 16 filters | 700-720 ns | 0.13% | 1 | about 110 |
| Runs merged in pairs, 6 filters | 290-320 ns | 0.05% | 1 | about 280 |
| One filter over all runs, locations on disk | 36-41 ns | 0.008% | about 5 | about 60 |
| **Unmerged runs, merged maps from key prefix to run** | 55-98 ns per locator; about 6 locators | 0.09% at 10^9 | 1 | 38 |

The single filter would win a benchmark that only inserts. But in the standard traffic 3.6% of the
requests (retries, and cancels of older orders) need an entry from disk, at about 5 us per cached
read, so four more reads would cost more than the filter saves. It also has to be sized in advance,
and is mutable, so a snapshot must copy it or a load rebuild it.

Merged runs with Bloom filters probe up to twice as fast as locators, which was a surprise. They
write seven times as much, need free space for the largest merge, and give a rejoining replica
gigabytes of new files to copy after each large merge.

### Locators

A locator stores 40 key bits and a run offset per entry, sorted, in Elias-Fano coding. Merging two
locators adds one bit of run offset and makes one more key bit implicit, so an entry takes 22.4 bits
at every level. A locator is cut by key range into segments of equal size; merging turns two
segments into two. So all buffers have one size and need no allocator, a merge of any size needs
6 MB of spare memory, and the memory cap is enforced by evicting single segments. Only levels 0, 3,
6 and 9 are written. A load reads those and repeats the other merges while it serves.

## Making a probe fast

The estimate was 35 ns per probe, and it was wrong by a factor of two to three. Single runs on a
shared machine; the rates are the range over the last half of 60,000,000 IDs.

| Change | Probe | Thousand IDs/s |
|---|---|---|
| One pass that touches the estimated cache lines, then one that probes | | 550-1,070 |
| One pass per link of the chain: block offset, bitmap, remainders | 203 ns | 900-1,490 |
| Reads by raw address; compare three remainders without a branch | 98 ns | 1,480-1,740 |
| Select in the bitmap without a branch (not kept) | 95 ns against 95 ns | |

A C loop explained the second step: a random load costs 13 ns, but 38 ns beside 10 cached loads and
76 ns beside 25. The load queue limits the overlap, and each bounds, class and session check of a
`ByteBuffer` is a load. The same loop with a prefetch instruction, which Java lacks, takes 4 ns.

Huge pages gave 55 ns against 61 ns per probe over 190 MB. In C they save about 15% per overlapped
miss and 30% per dependent one over 1 GB. On a machine whose host backs memory lazily, the first
touch of a huge page takes 8 ms. Only workers take those faults.

## The first order stage

`benchmarks/run-storage order` applies the standard traffic at 0.9 to 1.1 us per request. By `perf`:
cached reads about 150 ns, tables 180, locators 115, SipHash 60, validation 40, and a long tail.
Consecutive runs were too noisy to compare, so variants ran side by side, three times. The figure is
the mean of the median batch times, per request.

| Change | Before, after | Kept |
|---|---|---|
| Page faults of a new table on a worker | Not separable from noise; it only concerns the first two runs | Yes: a first touch takes up to 20 us |
| Touch pass before a flush copies entries, by raw address also for lookups | Polling thread 934, 959 ns. Copying fell from 6.1% to 2.4% of the process's samples | Yes |
| Resume the table search at the slot where the lookup ended | 959, 946 ns | No; commit 53d3ce4 |
| SipHash-1-3 for 2-4, and one load for the last bytes | 948, 917 ns | Yes: no client ever sees a hash |

Not built: keeping two more tables in memory would avoid most reads for cancels, an estimated 110 ns
per request, for 92 MB.

## Result of the first design

Two runs of 700,000,000 IDs, one before and one after the changes of the previous section, reached
791,000 and 882,000 IDs/s in their last tenth. So the requirement of
800,000 is met only within the noise, and the goal is missed. Four to five locators at about 100 ns
each are half of the time. The benchmark does not prefetch later batches as a replica does, so it
also waits for each false positive that misses the page cache.

Memory grows by 2.87 bytes per ID. Tables and JVM add a fixed 340 MB, so the whole process took 3.35
bytes per ID at that size.

With a cap of 0 (4 segments in memory) and 10,000,000 IDs in the page cache, the index took 380,000
to 440,000 IDs/s.

## Second design

In the running cluster at 400,000/s the first design was the largest consumer of CPU time. All figures
below are ns per request from `perf` over 10 s of one order replica, 12 to 16 million IDs into a run
on an 8-core VM that also runs the other 11 nodes and the generator. Each is one run.

### Roofline

A request makes 1.45 lookups. It needs 1.45 bucket lines, 0.45 entries and one filter word, of which
about 2.6 miss the cache, at 17 to 25 ns each when overlapped: 55 ns. Validating, hashing and encoding
take about 600 instructions, 140 ns at the 4 per ns that these cores reached. That makes about 200 ns.

### Polling thread

| Change | Functions concerned: before, after |
|---|---|
| One table of FIFO buckets over a ring, instead of a table per run | 490, 200 |
| Not probing the locator of the newest full run, which that table covers | 235, 190 |
| A Bloom filter in front of the locators of fewer than 64 runs | 190, 45 |
| SipHash in half rounds, which are short enough to be inlined | 120, 51 |
| IDs and symbols validated eight bytes at a time | 80, 60 |
| The same without a loop | 60, 37, but 66, 59 outside the cluster |
| Fingerprint over the fixed fields only; a cancel's is its order's key | 45, 36 |
| Default inlining limits, or no loop unrolling (neither kept) | No difference |
| **The whole stage, with its digests** | **1,150, 350 to 470** |

The higher figure is from a saturated machine, whose batches were too large for a bucket to stay in
the cache until its insert. The stage alone takes 390 to 410 ns, down from 730 to 900. The roofline is
missed by a factor of two, and no function has over 50 ns: the rest is bounds checks, ZGC's load
barriers, and mispredicted record types and ID lengths.

A bucket is one cache line with the 16 newest references of its keys. References are positions, which
expire by themselves, and a hit compares the whole key. So a table needs no clearing, not even for a
new day. A link in each entry covers the rare bucket that overflows within two runs.

| Considered, not built | Reason |
|---|---|
| One filter over the whole day | 8 more bits per ID exceed 3 bytes. Taking them from the locators leaves too few key bits to rebuild a larger filter |
| One locator, merged after every run | A merge costs 14 to 17 ns per entry, so this loses beyond a few runs |
| One mutable table of key prefixes | Over 3 bytes per ID at a usable load factor, and a load would have to rebuild it |
| Run files in arrival order | Their index would exceed 32 bytes per ID, and a lookup would need two blocks |
| A multilinear hash instead of SipHash | An estimated 25 ns, for giving up a standard pseudorandom function |

### Background work

| Change | Writer | Merger |
|---|--:|--:|
| First design | 392 | 120 |
| Counting sort by block, instead of two scans of the table | 329 | 123 |
| Entries of 22 bytes instead of 28, direct writes of locators and tails, word-wise encoding | 252 | 94 |

The aim of 80 ns is missed. The host takes 117 of the 346 ns to back new pages, mostly the page cache
of the runs; on pages that it still backed, the two threads took 92 and 66 ns. Keeping runs out of the
cache avoids that, but 0.2% of the requests then wait for the device: the p99 rose from 12.8 to 17.6 ms.
[Pacing the writes](background-sync-interval.md) came later, and its CPU time was not measured.

### The first flush

The fourth second of load had a p99 of 150 ms. The guess was page faults. The JVM's log showed class
loading and deoptimization instead: locators are first probed after two million IDs, long after the
warm-up. A node now takes a scratch store with files of 4,096 entries through that code when it starts,
which made that second's p99 23 ms. A machine with one or two cores skips it.

### Memory

Remainders of 19 bits instead of 20 pay for the filter, and double the false positives.

The growth outside the locators had two causes. Block offsets took 48 KB of heap per run, and are now
read from the file. The rest is not a leak but a step: native memory tracking over minutes 1 to 6
showed 57 MB more resident heap after ZGC's first collections, and 17 MB that `malloc` had not returned.

### Result

The last tenth of 900,000,000 IDs ran at 1,690,000/s, and with paced writes that of 1,000,000,000 at
1,494,000/s. The goal of 2,000,000 holds up to about 700,000,000 IDs in the second run. Beyond that, up
to three locators above the filter cost about 70 ns each, and a tenth of the false positives wait for
the device, because this VM evicts idle pages from its cache.

## A day of 1,000,000,000 IDs

One run of one index on an 8-core AMD EPYC virtual machine with 32 GB of memory. Each batch looks up
and inserts 100 new IDs and looks up 45 recent ones. Every result is checked, and a snapshot is due
every 4,000,000 IDs.

    benchmarks/run-storage index DIR --ids 1000000000 --memory-cap 2750000000

| Measure | Result |
|---|---|
| IDs/s in the first and the last tenth | 4,715,000 and 1,494,000 |
| Batch time in the last tenth: p50, p99, maximum | 54 us, 0.38 ms, 13 ms |
| Longest batch of the whole run, which includes waits for flushes | 327 ms |
| Index memory per ID: locators, and with the fixed 164 MiB | 2.70 and 2.87 bytes |
| Peak memory of the whole process per ID, with the JVM | 3.07 bytes |
| Disk per ID | 24.80 bytes |
| Load of the last snapshot | 12.4 s |
| Lookups of 200,000 random old IDs after that load, all correct | 50,000/s |

## The design at that time

This describes `202164c2`. [Tables by date](request-identity-by-date.md) and [batches](order-stage-batches.md) changed it later.

### Request index

A key is 96 bits of SipHash-1-3 over the account and the ID, under a secret from the log. An entry holds the key, the first
sequence number, a 64-bit fingerprint of the values, and 64 bits of tags for the [optional parts](../docs/concepts/retries.md).
Two of a day's 1,000,000,000 IDs collide with a probability of 6 x 10^-12.

| Part, per day | Content | Location |
|---|---|---|
| Recent entries | The newest 3 x 2^20 entries, with a hash table | Memory |
| Run | 2^20 consecutive entries, grouped by key into checksummed blocks of about 2.8 KB. Never merged | Disk |
| Locator | For 2^n consecutive runs, a compressed map from the first 39 bits of each key to its run | Memory and disk |
| Filter | A Bloom filter of 32 MiB over the locators of fewer than 64 runs | Memory; rebuilt after a load |

A lookup searches the recent entries, the filter and the locators, and reads one block of each run that they name. A new ID causes a
read with a probability of 2^-19 per run: 0.18% after 1,000,000,000 IDs. The polling thread reads a cached block itself.
Otherwise one of eight workers does, while the batch waits and the reads of later batches start. An undated request also searches
the previous day. So a client whose IDs start again each day causes a read for each of them, unless it dates its requests.

### Decision store

One byte per sequence number, in pages of 2^22. The newest two pages are in memory. A full page is written once, in
checksummed blocks of 2 KiB, and is read like a run.

### Files

A data directory holds manifests and immutable `HASH.data` files, named by their XXH3-128 hash. All replicas
write the same files, so a recovering one fetches only those that it lacks. An order or reply snapshot adds only the unfinished
run or page, in eighths. Every file starts with a format version; a build refuses an unknown one by name, and leaves the file in place.

Background work yields to the requests:

- Files are written in steps of 64 KiB, 1 ms apart, and freed in steps of 128 KiB, so that a log on the same device rarely waits.
- The second and third replica start each snapshot and flush 0.3 and 0.6 s after the first, unless a node is ejected. They take turns at merges too.
- An order replica omits these pauses above 700,000 IDs/s, and when a flush is late. At 400,000/s it needs about
  350 disk operations per second, mostly in sequence, so each must take under 2 ms.

| Event | Effect |
|---|---|
| A checksum or hash does not match | The file is deleted and [fetched from a peer](../docs/internals/recovery.md#verification-of-stored-files). A corrupt entry is never reported as absent |
| Memory does not match the state hash when it is written | The replica recovers from a checkpoint |
| Two runs, or seven pages, wait for the disk | The replica applies no batch until one is written. Its peers continue |
| The disk is full during a snapshot | That snapshot fails |
| The disk is full while a run, locator or page is written | The replica recovers from a checkpoint |

### Metrics

The first three rows also exist with the prefix `decisions_`.

| Metric, after `index_` | Meaning |
|---|---|
| `cached_reads_total`, `blocking_reads_total` | Lookups served from the page cache, and by a worker |
| `write_stalls_total` | Attempts to apply a batch that had to wait for writes |
| `failures_total` | Failed reads or writes, each followed by a recovery |
| `locator_memory_bytes`, `locator_resident_bytes` | Memory that counts against the cap, and its highest value since the load |
| `evictions_total`, `merge_steps_total` | Evicted locator segments of 3 MB, and steps of merges |

## Details at `5c76bcc3`

### Sizing

| Per node | Disk | Memory |
|---|---|---|
| Sequencer | The retained log, and the audit record | |
| Order, per ID | 24.8 bytes; 8 more with a client, or with a cancel's symbol or side | 2.75 bytes, off the heap |
| Order, per table | Up to 38 MB per kept snapshot | 16 MiB, and up to 168 MiB from three million IDs on |
| Order, fixed | | 22 MiB |
| Risk, per open order or funded account | 30 to 45 bytes; two to three times that if many change | 125 or 139 bytes off the heap, and 107 per position; the budget assumes full tables |
| Reply, per decision | 1 byte; 8 more for an undated request | 0.002 bytes |
| Reply, fixed | Up to 8 MiB per kept snapshot | 12 to 64 MiB |

An order replica's snapshot has two files per million IDs; Limits has the bound. At 400,000 requests/s it
makes about 350 disk operations per second, mostly in sequence, so each must take under 2 ms.

### Kept dates

A date gets its table with its first recorded request. It is dropped once two later dates up to the current one have
tables, unless it is the date that was current before. So there are usually two, and a third shortly before a boundary.
A request of an unused past date never causes a drop, and gets `day_expired` if three dates are kept.

After a clock error, a future date that had requests stays until the calendar has passed it. Beyond
eight dates, the one farthest from the current date is dropped. A dropped date never takes requests again.

### Undated IDs

The leader logs a capacity of one undated ID per 3 bytes of the smallest order replica's index memory, and
`status` shows how much is used. Beyond it, an undated request gets `day_required`, but cancels, mass
cancels and fills may use a further sixteenth. An undated retry of a dated request takes an entry too.

### Disk reads

Cancels and fills find their order in memory at any age. A retry or query reads a file if its table has taken about
3,000,000 IDs since. So does a fill without `order_day` of so old an order, and a new ID with a probability of 2 in a
million per million IDs in its table.

A session may cause 100 disk reads per second, plus one in 200 requests. Beyond that, it delays only itself: its requests wait at the leader
while other sessions pass them, and it gets 1,250 reads/s from disk or 25,000 from the page cache. While over 256 of its
requests wait, it gets up to 25,000 such requests per second from either.
