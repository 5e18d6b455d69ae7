# A new cluster stalls at peak load

**Found by** a measurement of the fixes' cost (a model). It is open, and has no test.

**How it shows.** `benchmarks/run-lan 3 4` ran `bench` at 400,000 requests/s for 8 s without a warm-up, three times per build.

| Build | Longest delay of a decided request, ms | Refused | Highest `index_write_stalls_total` |
|---|---|---|---|
| `5851d0f4` | 16, 11, 10 | 0, 0, 0 | 0, 0, 0 |
| `e88ffcc3` | Over 597, 203, 164 | 20,568, 0, 0 | 1,918, 1,567, 2,055 |

The usual warm-up of 10 s hides it.

**Likely cause.** The [archive](../docs/requests.md#earlier-days) also takes each of the first 4,194,304 requests. Its runs have an eighth of the
size, so two can fill while one run of the day is written, and the order stage then waits. The pace of old retries was a wrong guess: no request was held.
