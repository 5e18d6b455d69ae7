# The cost of a datagram

All figures are from 8-core AMD EPYC VMs with Linux 7.3, on loopback.

## Roofline

One round of batches takes up to 124 datagrams, whatever its number of requests: 20 from the gateways,
8 within the sequencer group, 27 on the three links, 9 with marks alone, and 60 to the gateways. Each costs
about 8 µs: 5.3 to send, 1.5 to receive and 1.1 for two MACs. That is 1 ms of CPU time per round, or two
cores at 2,000 rounds a second, and two thirds of it is traffic with gateways.

With 1,472-byte datagrams the count also grows with the rate, because about 25 requests fill one. The aim
was to make a burst cost what one datagram costs.

## System calls

A C program with both sockets in one thread, one run. Microseconds to send + to receive 1,472-byte datagrams:

| Method | 1 datagram | 4 | 8 |
|---|---|---|---|
| `sendto`, `recv` | 5.3 + 1.5 | 20.8 + 3.6 | 41.4 + 6.0 |
| `sendmmsg`, `recvmmsg` | 5.5 + 1.5 | 20.9 + 3.5 | 39.5 + 5.7 |
| Segmentation offload (GSO) | 5.2 + 1.5 | 8.4 + 3.4 | 10.6 + 5.7 |
| GSO and receive offload (GRO), chosen | 5.3 + 1.5 | 5.5 + 1.7 | 5.4 + 1.8 |
| One large datagram, for comparison | 5.1 + 1.5 | 5.4 + 1.7 | 6.1 + 2.0 |

`sendmmsg` gains nothing: entering the kernel takes 0.2 µs, and the rest is the network stack, which only GSO
traverses less often. A connected socket saved 0.8 µs per send, but needs a socket per peer, and was not
adopted.

GSO needs datagrams of equal length, so the transport pads all but the last of a burst. That can double the
bytes of a datagram, but adds no packet. On loopback a burst is never split at all; between machines the
network still carries every packet, so expect less gain there.

## In the cluster

200,000 requests/s with 1,472-byte datagrams and every answer checked, on a busy host, before the stages were
tuned. Compare the rows; they are not the product's current latency.

| Three alternating runs | Sends per second | p50 ms | p99 ms |
|---|--:|---|---|
| NIO | 212,000-214,000 | 49, 36, 66 | 157, 91, 165 |
| Native calls | 63,000-87,000 | 9.6, 5.7, 10.4 | 32, 24, 31 |

GSO is nearly all of that. Switching only it off raised the median second's p50 from 7.5 to 46 ms.

With socket buffers of 208 KiB, one run each, p50 was 11.9 ms at 1,472 bytes and 8.7 ms at 65,000, and no
measured request was refused. During JIT warm-up the second run ejected several nodes for loss, so a node
warns when it gets less than it requested.

## Marks and late copies

At 200,000/s and 65,000 bytes, by the method of [idle-strategy.md](idle-strategy.md):

| Option | p50 ms (range) | p99 ms |
|---|---|--:|
| Marks alone when the majority mark advances (the first choice) | 5.1 (2.9-9.5) | 12.4 |
| Marks only with the next batch or heartbeat | 6.2 (3.5-8.7) | 15.1 |
| Third copy not sent at all | 5.5 (3.7-9.0) | 13.7 |

The second row would also make a lone request wait 5 ms. The third row approximates the best that a second,
non-waking socket for late copies could do; it shows no gain, so the product has no such socket. Nor does it send marks from
the order stage directly to the reply stage, which would add nine datagrams to every round.

## A round, counted

`perf stat` on the whole machine at 80,000/s with blocking threads, load generator included, three alternating
checked runs. Each count is divided by the number of rounds:

| Per round | Before | After |
|---|---|---|
| Datagrams | 102-121 | 90-102 |
| System calls | 301-353 | 251-281 |
| Wake-ups | 33-38 | 31-35 |
| MSR writes (timers and interrupts to other cores) | 33-40 | 33-36 |
| CPU time, with the requests' own | 3.5-5.2 ms | 2.5-3.5 ms |
| Rounds per second | 940-1,440 | 1,310-1,830 |
| p50 latency | 3.0-4.3 ms | 2.0-2.5 ms |

"After" includes the changes to the log, the stages and the client. The aim of 0.35 ms was missed by far, and the
roofline above was wrong: its 8 µs are those of a hot loop. In `FanOutBenchmark`, where receivers sleep between
rounds, a datagram costs 15 µs to send and 14 µs to receive. The links need 27 datagrams, so 0.8 ms. Most of the others
are exchanged with the gateways. [Spinning](idle-strategy.md) removed more latency than all of the following
together, which were switched every 2 s in one run at 80,000/s:

| Change, each with those above it | p50 ms | Datagrams per round |
|---|--:|--:|
| None | 3.07 | 97 |
| The order stage forwards no marks of the sequencers | 2.70 | 91 |
| A batch is applied on its second copy, so marks never travel alone | 2.61 | 89 |
| Reports every 20 ms instead of 5 | 2.63 | 87 |
| No poll between a cycle with work and the next | 2.78 | 87 |
| Upper bound only: no timeout in `ppoll` | 2.68 | 85 |
| Upper bound only: with timeouts, but no MACs | 2.50 | 83 |

A replica was scheduled 1.2 to 1.5 times per round, not three times, because copies that arrive during a wake-up
share it. `recvmmsg` would replace the empty `recvmsg` with the same check inside the kernel, and was not built again.

## Fan-out

`FanOutBenchmark`: three copies of 4,000 bytes, 60 µs apart, to three blocking receivers. Microseconds per node and
round, three alternating runs:

| Option | Sender | Receiver | Mean delay of the first copy |
|---|---|---|---|
| Unicast (chosen) | 44-49 | 41-45 | 76, 154, 110 |
| IP multicast | 38-39 | 42-45 | 144, 162, 126 |
| A second socket for two of the senders, which does not wake | 29-36 | 27-30 | 161, 201, 137 |

The second socket saves a third of the time, but waits for one particular sender, needs a timer for that sender's
crash, and gains nothing while receivers spin. Risk and reply replicas need two copies in any case.

## The design at that time

### System calls

On Linux (x86-64 and AArch64), a JVM started with `--enable-native-access=ALL-UNNAMED` calls the C
library directly, with UDP segmentation offload and receive offload. `orderpipe` passes that flag. Any
other JVM uses NIO and the same wire format, so the client library works without it.

| System property | Effect |
|---|---|
| `-Dorderpipe.nio=true` | Uses NIO even where native calls are available |
| `-Dorderpipe.spinMicros=N` | While traffic flows, an idle thread polls for N µs before it blocks. The default is that of the tuning profile; 0 in the client library |

Nodes sign large datagrams with the system's `libcrypto.so.3`. Without it they log a warning, sign with HMAC, and
verify other nodes' GMAC with the JDK, which allocates. Install it on all machines or on none.

Each socket requests 4 MiB buffers. The gauge `socket_receive_buffer_bytes` shows what the kernel granted;
`sysctl -w net.core.rmem_max=4194304 net.core.wmem_max=4194304` allows the full size.
`socket_failed_sends_total` counts the datagrams that the kernel refused.
