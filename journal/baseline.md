# The baseline

The baseline is commit `a0db0c906ba5f4c4b01a42ba93310c862c5db7b8`. It is the first on which
`mvn verify` was seen to pass on 2 cores as well. That includes killing all 12 nodes and replaying a
file to get its original decisions.

It is not an untuned reference. The first build that ran end to end, `fd67520`, carried only 186,000
requests/s on 8 cores, so the work in [latency](latency.md) had to come before the baseline.

`benchmarks/run 400000 30` on an 8-core VM with 65,000-byte datagrams, in ms. The runs are of `21a2e11`,
from which the baseline differs only in the FIX and HTTP gateway, packaging, tests and documents. Each
checked 14,000,000 answers and refused nothing.

| Run | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|--:|--:|--:|--:|--:|--:|
| 1 | 21.0 | 69.5 | 87.8 | 109.1 | 95.3 |
| 2 | 13.1 | 52.6 | 68.5 | 82.8 | 71.3 |
| 3 | 12.5 | 46.1 | 57.8 | 69.4 | 60.5 |

Other traffic at that rate, one run of 15 s each, on an earlier commit that still pipelined bursts on
8 cores:

| Traffic | p50 | p99 |
|---|--:|--:|
| `rejections` | 8.3 | 27 |
| `hot-account` | 9.1 | 33 |
| `cancels` | 10.7 | 34 |
| `bursts` | 11.8 | 56 |
| `long-ids` | 16.0 | 65 |
| Standard, with 1,472-byte datagrams | 22.7 | 68 |
| `open-orders` | 18.2 | 107 |
