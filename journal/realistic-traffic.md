# Traffic like a real day

## Problem

The standard profile's cancels stop at an age of 3,000,000 requests, exactly where the order stage of 4346c72 began
to read its disk. It also had no storm, no silence, and only three request types.

## Storms without state

Each request is a pure function of the seed and its number, so that senders and checker store none. A generator
that remembers open orders and cancels them on demand would have lost that, and its traffic would depend on the
answers. Instead a storm is a permutation: some slots of each block of 100 keys move to the end of a cycle. The same
mechanism defers cancels and retries, and the checker needed no change.

Silence is a phase with rate 0. Stretching the schedule instead would have changed the run's length.

`cold-retries` repeats only the one repeatable ID per 100 requests, because the checker stores 9 bytes for each. A run of
10,000,000 requests thus has 50,000 old IDs. They stay cold only if the page cache is limited or evicted.

## The model

Its rules for fills, settlements, withdrawals, mass cancels, clients and undated requests were written from the
specification, without reading the stages. The two agreed in the first simulator run.

- A mass cancel raises a counter of its account, and an order is open only if it has the current value. A list of
  orders per account would have cost the standard profile a cache miss per order.
- An undated ID can be decided on several days, so the retry checker keeps one identity per day for it.
- A named client conflicts with another, but both match an unnamed one. That relation is not transitive, and the checker
  does not know which attempt came first. So each ID has either unnamed retries or retries by a second client.

A test pins a hash of the standard profile's requests, computed with the jars of 4346c72.

## Which traffic breaks the p99

All nodes and the generator on 8 virtual cores at 400,000/s, with the files evicted every second. One run each, of 10 to 25 s. The
standard traffic's p99 was 9.8 to 18.2 ms in four runs between them, so only large differences count.

| Traffic | p99, ms | Cause |
|---|--:|---|
| `long-ids`, `cancels`, `hot-account`, `cancel-storms` | 12.3, 8.0, 9.2, 11.0 | |
| 6,000,000 accounts | 11.7 | |
| `all-types` | 25.3 | Not traced. The stages take about 7% longer |
| `reconnect-storms` | 191 | 80,000 retries in 0.2 s, of which thousands read the disk. Every gateway sends them, so every gateway waits |
| The close with 200,000,000 IDs and 10,000,000 open orders, and the next 12 s | 170 | Undated requests search both days, and [a backlog was prepared twice](stage-costs.md#a-large-index) |
| The same after that fix | 42.9 | The three runs before the close had 34 to 54 ms |

While other tenants took 7 to 16 s of CPU time, those 8 cores did not hold 400,000/s on the second day: 24% were refused before the fix, and 7% after it.

Just after a restart of all nodes with 200,000,000 IDs, those cores refused 0.2 to 8.9% of 400,000 orders/s in seven runs, while the order replicas
repeated their merges and verified their files. The verification lasted 3 minutes. At 100,000/s the p99 was 5.6 to 7.8 ms during it, and once 23.5, against 4.8 to 6.7 ms afterwards.

Not built: a filter of 128 MiB per day, over 256 runs instead of 64. It would save one probe of 110 ns per day's index on average, and two at 200,000,000 IDs.
But it takes 192 MiB more per replica, and a load would have to add up to four times as many keys to it.

## Details at `5c76bcc3`

A cycle is a third of the run, and at most 8,000,000 requests. With any traffic, `--end-of-day-at S` expires the open orders after S measured seconds.

`brokerage` has 31% orders, 28% cancels, 4% replaces, 33 to 36% venue events, 1% retries, and 10,000 reference prices a second, but at most 3%.
Its named cash accounts, one for each numbered one, trade 5,000 Zipf-distributed symbols, with short sales, market orders, fractions and options.
Venue confirmation and every control are on, but the limits of duplicates, rate, group and firm are never reached.
It needs the operator key, cannot be shared, and leaves its instruments listed, so the cluster then rejects other symbols than those of `bench`.
