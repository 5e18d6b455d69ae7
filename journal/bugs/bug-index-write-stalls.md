# A new cluster stalled at peak load

**Found by** a measurement of the fixes' cost (a model). It is partly fixed.

**How it showed.** `benchmarks/run-lan 3 4` ran `bench` at 400,000 requests/s for 8 s without a warm-up, three times per build.

| Build | Longest delay of a decided request, ms | Refused | Highest `index_write_stalls_total` |
|---|---|---|---|
| `5851d0f4` | 16, 11, 10 | 0, 0, 0 | 0, 0, 0 |
| `e88ffcc3` | Over 597, 203, 164 | 20,568, 0, 0 | 1,918, 1,567, 2,055 |

The usual warm-up of 10 s hid it.

**Cause.** The archive also takes each of the first 4,194,304 requests. Its runs have an eighth of the
size, and inserts waited at two full ones. So the shared writer could lag by 0.33 s instead of 2.6 s, which is less than one run of the day can take.
The pace of old retries was a wrong guess: no request was held.

**Fix.** Up to nine runs of the archive can wait for the writer. Those beyond two take memory that the days' rings or locators do not use, and a run's pages
are released soon after its flush, so the budget is unchanged. A ring of fixed size would have added 35 MiB per order replica to the minimum.

**What remains.** The rerun took 12 s, on a host that was slower for both builds. It did not record the stalls, so the further cause is untraced.
The archive's writes are urgent in that period, so all three replicas write unpaced beside the log.

| Build | p99 of decided requests, ms | Refused, of 4,800,000 |
|---|---|---|
| `5851d0f4` | 19, 14, 11 | 0, 0, 0 |
| `10b467de` | 623, 160, 48 | 73,781, 3,975, 0 |

**Cost.** The archive's pages are faulted in again for each run, on a worker. With two large days and full locator memory the limit is two runs, as before,
and one to two runs are cached instead of three. By then the archive usually takes only requests that move money.

**Test.** `ArchiveBacklogTest`. With the writer suspended, the archive took 512 further entries where a day took 4,096.

**Later.** The archive is gone with [the new identity rule](../request-identity-by-date.md), and a flush may take [twice as long](../order-stage-batches.md#background-work).
