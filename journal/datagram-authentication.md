# Authenticating datagrams

Messages are now also [encrypted](encryption.md), and [formats](../docs/internals/protocols.md#encryption) has the current envelope.

## Problem

Every datagram needs a standard MAC. A request's bytes are signed or verified 47 times on their way
through the cluster, and a gateway process handles tens of thousands of datagrams a second without
allocating.

## Algorithms

`MacBenchmark` (since replaced by `CipherBenchmark`), one run on an 8-core AMD EPYC VM with SHA and AES instructions. Microseconds per tag:

| Algorithm | 128 B | 1,456 B | 8,000 B | 60,000 B | Garbage per tag |
|---|--:|--:|--:|--:|--:|
| HMAC-SHA256, `javax.crypto.Mac` | 0.43 | 1.42 | 6.7 | 47 | 48 B |
| HMAC-SHA256 over `MessageDigest` (chosen) | 0.57 | 1.71 | 7.8 | 57 | 0 |
| GMAC (AES-GCM, all input as associated data) | 0.81 | 1.68 | 5.1 | 37 | 864 B + the input |
| AES-GCM encryption | 0.63 | 1.46 | 1.7 | 8 | 824 B |

The two HMAC rows were equal in a run on another VM (50 µs each at 60,000 B). That run also had
ChaCha20-Poly1305 over associated data: 1.2, 1.4, 1.8 and 5.3 µs, with 2,208 B of garbage.

I expected GMAC to win by a factor of five. It does not, because the JDK copies associated data into
a new array. Encryption avoids the copy and wins on large datagrams, but every nonce needs
`Cipher.init`, which allocates. Most datagrams are small, where it gains nothing, and 100,000 datagrams
a second would make 82 MB/s of garbage at each end. Using it only for large datagrams would add a second code path
that is cold exactly when a backlog begins. If confidentiality becomes a requirement, AES-GCM under a
key per boot ID is the option to build.

## Late copies

Two of the three copies of a batch are discarded, but their marks and counters are needed. A second tag
that omits the batches lets a receiver skip them. It looks at the unauthenticated batch indexes to decide,
which is safe because the decision can only drop bytes.

Counted with 55, 23, 4 and 5 bytes per request on the four streams, hashing falls from about 1,290 to 800
bytes per request, and an order replica hashes 78 bytes instead of 188. Switched on and off every 4 s in
one running cluster (method in [idle-strategy.md](idle-strategy.md)):

| Load | Without: p50 ms (range) | With |
|---|---|---|
| 200,000/s, 65,000 B | 5.9 (3.2-17.4) | 5.1 (2.9-9.5) |
| 200,000/s, 1,472 B | 9.2 (6.1-14.9) | 7.5 (6.2-12.5) |
| 400,000/s, 65,000 B, saturated | 79 (16-133) | 32 (15-103) |

The ranges overlap, but the direction is the same in all three.

## GMAC through OpenSSL

The system's `libcrypto` has the GMAC that the JDK makes too expensive. `MacBenchmark`, one run, µs per tag, both
without garbage:

| Algorithm | 128 B | 1,456 B | 8,000 B | 60,000 B |
|---|--:|--:|--:|--:|
| HMAC-SHA256 | 0.42 | 1.34 | 6.3 | 43.5 |
| OpenSSL's GMAC, with its key schedule and a copy to native memory | 0.67 | 1.00 | 2.5 | 14.7 |

Nodes use it between each other from 1,024 bytes. Clients keep HMAC, so they need no native code. I expected to
save 0.3 cores at 400,000/s. Two profiles suggest less than 0.1, and switching it in a running cluster changed neither CPU
time nor latency measurably (p50 2.08 against 2.06 ms). Much of what the first profile had shown as hashing was
`arraycopy`. It is kept for bursts, where it saves about 60 µs per hop and full datagram.

The first version used the whole envelope as the nonce, under one key. NIST SP 800-38D limits such a key to 2^32
tags, which is about a day. Now each boot of a node has its own key and a 96-bit counter nonce.

## Replay and loss

Boot IDs are random, because a counter would need a disk and a timestamp would make safety depend on a
clock. The price is that a restarted receiver accepts an old datagram once more, which the protocols must
tolerate anyway.

"Expected minus received", as in RTP, counts a reordered datagram as lost until it arrives, and one
healed partition would look like heavy loss. So a hole counts only after 30 ms, and a gap above 32 never does.

## The design at that time

The manual has the [current one](../docs/internals/protocols.md#packets).

### Packets

    envelope | type, length, body | type, length, body | ... | padding | tag

| Offset | Bytes | Field | Meaning |
|--:|--:|---|---|
| 0 | 1 | `formatVersion` | 4. An unknown value is dropped and counted |
| 1 | 8 | `clusterId` | From `cluster.toml` |
| 9 | 2 | `partition` | |
| 11 | 2 | `source` | An endpoint: a node or a client |
| 13 | 2 | `destination` | An endpoint: a node, a group or a client |
| 15 | 4 | `slotTableVersion` | How many [replacements](../docs/operating/replacement.md) the source knows of |
| 19 | 8 | `bootId` | Random at each start of the source |
| 27 | 8 | `counter` | From 1, per boot ID and destination |
| 35 | 1 | `tagAlgorithm` | 0 for HMAC, 1 for GMAC |
| 36 | 1 | `extraGatewayCount` | See [gateway ranges](shared-datagrams.md#gateway-ranges) |
| 37 | | messages | Each has a 1-byte type, a 2-byte length and the body. Type 0 starts the padding |
| end - 16 | 16 | tag | HMAC-SHA256 of all bytes before it, under `HMAC-SHA256(key, "datagram")`. Or [the HMAC of](bugs/bug-gmac-nonce.md) their AES-256-GMAC, with destination (4 bytes) and counter as the nonce, under `HMAC-SHA256(key, "gmac SOURCE BOOT_ID")` |

The key is the node key between nodes, and otherwise [the client's](../docs/internals/protocols.md#encryption). Only nodes use GMAC, for packets
of at least 1,024 bytes to each other.

| Endpoints | Meaning |
|---|---|
| 0 to 11 | `sequencer-1` to `-3`, then the order, risk and reply replicas |
| 12 to 15 | The four groups. One signed packet is sent by unicast to each member |
| 16 | Operators |
| 16 + N | Gateway N |

`MessageType` in `core/transport` lists each type's code and who may send it; a message from anyone else is dropped.
The bodies are defined in each module's `src/main/sbe`.

### Fragments

A packet from or to a client is one datagram of at most `datagram_bytes`. All but the last of a burst are padded to
that size, because the kernel sends equal datagrams for the cost of one.

A packet between nodes holds up to 25,000 bytes, or one datagram if that is larger. After signing, it is split:

    0x46 | clusterId (8) | last 8 bytes of the tag | packet length (2) | offset (2) | part

Fragments may arrive in any order within 500 ms. One lost fragment loses its packet, so repairs put each large batch
into a packet of its own. A forged fragment can make a packet fail its tag, but cannot change it.

### Compression

With `compression = true`, a packet between nodes that exceeds one datagram carries its messages as one Zstandard
frame, in a message of type 99. That halves the bytes and [adds latency](data-path.md), so it is off by default.
Without it, the leader's machine of three sends about 1,700 bits per request.

The bundled library runs on Linux (x86-64, AArch64) and macOS (AArch64), and is unpacked into `java.io.tmpdir`,
which must permit execution.

### Bulk exchange

A TCP connection alternates requests and responses, until an error or 3 s without a request.
Each is a big-endian 32-bit length of at most
2 MiB, then an envelope, the body and a tag. A negative length is the bitwise complement of the length of
an unauthenticated error text. A connection times out after 3 s without progress, or 30 s for one message. A node
serves 16 connections at a time.

A response's body ends with a little-endian 32-bit trailer: the original length if the rest is one Zstandard frame, and
otherwise 0. With `compression = true`, sequencers compress responses of 1 KiB or more.

### What a node checks

A datagram passes these checks in order. One that fails is dropped without an answer and counted in
`transport_rejected_<name>_total`, which `orderpipe status DIR --metrics` shows. The node logs the
first of each kind with its source address.

| Name | Dropped if |
|---|---|
| `malformed` | It is shorter than envelope and tag. Also counts an authentic message that overruns its datagram |
| `unknown_version` | Its format version is not this build's |
| `misdirected` | It names another cluster, partition or destination, or an invalid source |
| `authentication_failure` | Its tag is not valid under the key of the source that it names |
| `fenced` | It comes from an earlier occupant of a replaced slot |
| `replay` | Its counter was seen before, or lies 2,048 or more below the highest one seen |
| `forbidden_type` | Its message type is unknown, or not permitted for its sender |
