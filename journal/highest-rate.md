# The highest rate of one partition

All runs are `benchmarks/run-lan 3 8` at an MTU of 1,500 on a 32-core EPYC VM, unless noted. Every answer was checked.

## Problem

In overloads of 4 s, a partition decided 13% less than `7f99263b`. The suspects were encryption, the gateways' windows, the pause of speculation, the off-heap tables, and growing rings.

## Where the time goes

One run of each build on one VM, offered 3,000,000/s. Cells are percent of the polling thread, from `perf`, after the rings had stopped growing.

| Build | Decided/s | Thread | Java and copies | `sendmsg` | OpenSSL | `recvmsg` | Other kernel | Idle |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `7f99263b` | 2,240,000 | Leader | 38 | 29 | 15 | 9 | 8 | 0 |
| | | Order | 72 | 14 | 6 | 3 | 4 | 3 |
| | | Risk | 77 | 5 | 6 | 3 | | 9 |
| Encrypted, before the changes below | 2,270,000 | Leader | 40 | 27 | 22 | 5 | 5 | 0 |
| | | Order | 66 | 16 | 14 | | 3 | 0 |
| | | Risk | 58 | 6 | 5 | | 4 | 26 |

**The leader and the order stage saturate together, at 440 ns per request.** Encryption added 7 and 8% of their time. The order stage's own code got faster by about as much, and the off-heap tables cost nothing visible.

**In longer runs the difference is smaller.** Both builds are up to 25% slower in their first 6 s, while the rings grow, and the earlier runs ended before that. These are million requests per second in seconds 7 to 12:

| VM | `7f99263b` | Encrypted | CPU wait on the host, s |
|---|--:|--:|---|
| First | 2.11, 2.15, and 2.60 at an MTU of 9,000 | 1.87, 2.24, and 2.35 at 9,000 | 46, 13, 1; 42, 7, 7 |
| Second | 2.17 | 2.10, the median sample without options | 3; 1 |

The encrypted build's runs rotated options, and on the first VM its checker ran during the load. So it is between 11% slower and 4% faster, and encryption is the only added cost that the profiles show.

## Options

Options rotated every 0.16 s within one run. A cell is the median of 9 to 18 samples in million requests per second. Single samples vary by 20%, so a difference under 5% is noise.

| Option | Offered 3,000,000/s | Offered 3,500,000/s, data in `tmpfs` | 3 x 4 on a Xeon |
|---|--:|--:|--:|
| None | 2.10 | 1.70 | 1.41 |
| A: a worker makes the `sendmsg` calls of the leader and the order stage | 2.29 | | |
| B: the order stage sends all three copies at once, and encrypts them once | 2.00 | | 1.44 |
| B, and a worker for the order stage only | 1.95 | | |
| **A and B** | 2.33 | 1.93 | |
| A and B, with workers that block instead of spinning | 2.23 | | |
| A and B, without the pause of speculation | | 1.94 | |
| A and B, with rounds 400 us apart, and W | | 2.03 | |
| W: a gateway's window has an allowance of 4 ms instead of 1 | 2.00 | | 1.47 |
| A, B and W | 2.52 | 1.96 | 1.53 without A |
| Those, and a gateway also coalesces full datagrams | | 2.21 | 1.45 without A |

Relieving only one of the two threads gains nothing. B alone is within the noise; it is kept because the order stage is the limit once A applies, and B removes two of its three encryptions.
`SendQueue` and `LinkSender` switch by their own byte rates, so neither acts at 400,000/s, and A needs two cores per node.

W and the coalescing were not kept. Their gains appeared in one run each. W lengthens every queue in an overload, and the coalescing delays a burst at 400,000/s; neither cost was measured.

## Wrong guesses

- **The leader alone was not the limit.** An earlier profile had caught it while its ring grew.
- **Runs of 24 s fell to under half their rate after 14 s,** in two of three runs. They exceeded the generator's history, so the checker took three of its eight cores. Such runs now [defer the check](load-generator.md).
  But a later run with a deferred check also fell, to 1,200,000/s after 17 s, while the mean time of a disk write rose from 0.2 to 0.7 ms. Each had written about 10 GB by then, so the VM's disk is the likelier cause.

## 200 gateways

At 400,000/s the leader has no idle time: Java 42%, `recvmsg` 20, `sendmsg` 13, OpenSSL 10, other kernel 15. Cells are the median second's p50 / p99 in ms, of 3 seconds on 3 x 8 and 6 on 3 x 4.

| Option | 3 x 8 | 3 x 4 on a Xeon |
|---|---|---|
| **None** | 2.5 / 5.8 | 2.3 / 6.0 |
| P: the other two sequencers' datagrams arrive on sockets of their own | 2.0 / 7.0 | 2.2 / 5.6 |
| A cycle reads 8 datagrams instead of 64 | 4.7 / 18.8 | 2.5 / 6.4 |
| That, and P | 2.2 / 8.3 | 2.2 / 5.1 |
| Two datagrams per round trip from each gateway | 2.7 / 7.8 | 2.6 / 6.8 |

None was kept. A gateway sends one datagram per round trip, so the slowest requests take two round trips, and a second datagram lengthens the round trip by more than it saves.
Not built: receiving and decrypting on a second thread, which would move about a third of the leader's time.

## What stands in the way

| Target | Measurement |
|---|---|
| 2,000,000/s within 3 ms | The standard traffic has a burst of four times its rate in every 100 ms, which is 8,000 requests in 1 ms. At 2,300,000/s the last of them waits 2.5 ms, and their backlog lasts over 10 ms. In a rotation at 2,000,000/s the best second had a p99 of 13 ms |
| That rate for 5 minutes | The three servers write 320 bytes per request to their one disk, which is 640 MB/s and 190 GB. The run above slowed after 10 GB |
| 4,000,000/s | Without its system calls and OpenSSL, the order stage's polling thread needs 290 ns per request, of the 250 that this rate allows. The generator needs 1,300 ns per offered request, or 5 of its 8 cores |
| 2,500,000/s on 3 x 4 | No core is free for the planner or a worker. On a Xeon the order stage's own code then takes 570 ns per request, which is 86% of its thread, and the rate allows 400 |
