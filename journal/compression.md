# Compression between machines

## Problem and roofline

Three 8-core machines and a gateway machine, linked by user-space tunnels, carried 150,000 requests/s in
1,472-byte datagrams. A machine there sent at most about 84,000 packets/s, or 1.1 Gbit/s in large packets.

A logged request has about 68 bytes. The leader's machine sends it four times: to two followers and to two
order replicas. With its own stages' output that was 350 bytes per request at 8,972 bytes per datagram, and
470 at 1,472, where batch headers and padding count. So 400,000/s needed 1.1 and 1.5 Gbit/s.

## Options

Compressed size as a fraction of the original, for synthetic records with the generator's mix of IDs, in
blocks of 4,200 to 5,000 bytes:

| Option | Logged records | Order stage's output | Verdict |
|---|--:|--:|---|
| Narrower fields between the stages (calculated) | 1 | 0.54 | Misses the four large streams |
| Omitting zero bytes, with a mask per word | 0.87 | 0.48 | IDs are text, and grow |
| LZ4 | 0.66 | 0.62 | Built first, in plain Java (commit c6b8b3c) |
| **Zstandard, level 1** | 0.43 | 0.41 | Chosen. 8 ns per byte to compress and 3 to expand, on a busy machine |
| Deflate, level 1 | 0.47 | 0.44 | 17 ns per byte would take the leader's whole thread |

The first guess was compact records between the stages. They are only a fifth of the leader's bytes.

Compression alone saves no packet: a batch fills a datagram, and half a datagram is still one
packet. So blocks are split across consecutive datagrams. One lost datagram then loses several batches
of one copy instead of one. The other copies hide that, and repairs are uncompressed, so they still
progress under heavy loss.

Zstandard needs a native library, which only nodes load. By calculation it takes up to 40% of the leader's thread at
400,000/s, so it limits the rate on a fast network; `compression = false` is for that case, which was not measured.

## Result with LZ4

One checked run of 8 s each; p50 / p99 in ms. Both builds had a gateway defect that queued bursts, and the
second also has the adaptive NAK timeout and one hop less ([link-protocol.md](link-protocol.md)).

| Datagram | Rate | Without | With | Leader's machine sends |
|--:|--:|---|---|---|
| 1,472 | 100,000 | 13 / 25 | 11 / 21 | 376, then 235 Mbit/s |
| 1,472 | 200,000 | 20% refused | 12 / 24 | 430 Mbit/s with |
| 1,472 | 400,000 | Not run; 300,000 gave 168,000/s | 34 / 112 | 838 Mbit/s with |
| 8,972 | 400,000 | 33 / 298 | 26 / 42 | 1,134, then 755 Mbit/s |

The success at 1,472 bytes did not repeat: two further runs refused 1.6% and 2.9%.

## Result with Zstandard

Checked runs of 8 or 15 s, on an MTU of 9,000 for both datagram sizes. The floor is a C relay over three hops with one
synchronous write, at 2,000 packets/s, run between them.

| Load | Runs without refusals | Their p50 ms | Their p99 ms | Leader's machine sends |
|---|---|---|---|---|
| Floor | | 2.8-4.5 | 6.9-51 | |
| 100,000/s, 8,972 bytes | 2 of 2 | 6.0, 6.4 | 14, 18 | |
| 100,000/s, 1,472 bytes | 4 of 4 | 6.3-9.6 | 13-19 | |
| 400,000/s, 8,972 bytes | 4 of 5 | 9.5-13 | 21-95 | 570 Mbit/s |
| 400,000/s, 1,472 bytes | 4 of 9 | 19-31 | 70-228 | 600 Mbit/s, 68,000 packets/s |

Three failed runs refused 1 to 4%, and three about half. The network itself was unsteady: in two further floor runs
it lost a quarter of the relay's packets. The product made those periods worse, because a follower that fell behind
copied the log uncompressed over TCP.

A request takes four hops in series, not three: to the leader, to a follower, between the stages for the confirmation,
and to the gateway.

| Also tried, at 1,472 bytes | Result |
|---|---|
| A stage waits for the marks that end a burst, instead of applying each datagram | No fewer packets. Removed, but present in the later runs above |
| Rounds paced at half the pipeline's delay instead of a sixteenth | 3 of 3 runs without refusals against 1 of 3 in alternation, but only 3% fewer packets. Not adopted on that evidence |

Not tried: compressing the gateways' requests and the TCP transfers, and turning off pipelined bursts between machines.

## Later

On a network that is not the bottleneck, compression nearly tripled the p99, so it is now [off by default](data-path.md) and works on whole packets.
