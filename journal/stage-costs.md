# The cost of a request in the stages

## Records between the stages

Orders now carry a 12-byte key, a symbol and a side, and cancels the key. 32-bit accounts, 6 bits
per character and numbers without leading zeros almost pay for that: the order stage emits 24.1
bytes per request of the standard traffic, against 22.2 in `4346c72`. The records did not shrink.

## Time per request

`benchmarks/run-storage order DIR 10000000 12000000`: the median ns per request over the last
4,000,000. Three runs on a 32-core virtual machine, the versions side by side on their own cores.

| Version | Order | Risk | Reply |
|---|---|---|---|
| `4346c72` | 291, 308, 309 | 143, 146, 163 | 57, 58, 60 |
| Orders by key, in the tables with stable rows | 287, 295, 307 | 215, 239, 245 | 59, 62, 64 |
| Accounts through an array, settings in fields | 287, 299, 305 | 179, 209, 213 | 60, 63, 64 |

The order stage was expected to gain from a cancel's second lookup going away. It did not: it now
also parses the optional fields and packs its output.

## A second thread for the order stage

With two cores per node, a worker validates and hashes up to four batches of a backlog
(`BatchPlanner`). The polling thread never waits for it, and without a backlog it is idle. Index
lookups stay on the polling thread, because they race with inserts.

One short run each, all nodes and the generator on 32 virtual cores, without the private warm-up:

| Offered | Generator threads, data | Second thread | Decided per second |
|---|---|---|--:|
| 2,500,000/s | 7, tmpfs | No | 1,274,000 |
| 2,500,000/s | 7, tmpfs | Yes | 1,349,000 |
| 2,000,000/s, profiled | 5, disk | Yes | 1,636,000 |

In the first two about 32 threads were busy, and the difference is too small for single runs. In
the profile of the third, planning was 6% of the order stage's polling thread, which waited for work
in 14% of its samples. The risk stage waited in under 6%, so it is the limit now. Prefetching took
29% of it, and finding a cancel's order 13%. The search for the complement of an absent key is not
prefetched, and is the first thing to remove.
