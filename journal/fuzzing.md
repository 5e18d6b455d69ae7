# Fuzzing

The first two [targets](#the-design-at-that-time) covered only what clients send. Random bytes cannot test
messages between nodes or files: a tag or checksum rejects them, and an isolated decoder has no oracle but
an exception. So `messages` and `files` alter the real traffic and files of a simulated cluster, whose
checkers judge the result. They know no layout, and needed no change when the formats were rewritten.

The price is speed: about 1.5 inputs per second under Jazzer, and 5 without it. Plain random inputs found
every defect below, each within 500 inputs. The simulator's own faults had found none, because it flips
single bits and restores whole disks.

| Input | Defect | Fix |
|---|---|---|
| An outdated `log-base` after a snapshot was installed | The log opened as intact, and delivered entry 769 as entry 1 | The scan also compares index and digest |
| A snapshot file with the content of another | The state hash differed but no file was deleted, so the replica never rejoined | It verifies all files; block checksums cover the file's name |
| A truncated log message | Read beyond its end | Lengths are validated |
| An unknown enum value in a report or the cluster state | One node's message could stop all three sequencers, or all nine replicas | The message is dropped |
| An invalid relayed principal, or leader slot | Stopped a sequencer, or a gateway | The message is dropped |
| A negative checkpoint index | Stopped a replica in `DigestChain` | A floor modulus |

## Runs without a failure

The corpus was kept across six commits on which decoders and state machines were rewritten.

| Target | Minutes under Jazzer | Inputs under Jazzer | Further random inputs |
|---|--:|--:|--:|
| `stages` | 65 | 146,000 | |
| `datagrams` | 63 | 71,000 | |
| `messages` | 24 | 2,100 | |
| `files` | 24 | 2,000 | 6,800 |
| `manifests` | 2 | 14,500,000 | |

On commit 9d9e354, from an empty corpus, `stages` passed 55,316 inputs, `datagrams` 17,344 and `manifests`
3,707,713. `messages` passed 3,963 random inputs, and `files` 4,814.

On commit 6043f82, with 100 s of one shared core each, `stages` passed 4,209 inputs under Jazzer, `datagrams` 1,215,
`files` 180 and `messages` 97. `manifests` passed 6,032,570 in 30 s.

## The front ends

`fix` and `http` alter bytes. That tests the parsers, but leaves no oracle for what a message means, and their seeded
inputs missed [five planted bugs](planted-bugs.md#the-front-ends). `fix-requests` and `http-requests` alter a list of
fields before it is encoded. A second reading of that list, with `BigDecimal`, gives the one record that may be submitted.

All four run in process against a fake cluster. They do not cover sockets, TLS, the JDK's HTTP parser or the dispatcher.
The oracle encodes with the library's `Request`, does not check a FIX request's trading day, and permits the rejection of
a valid request.

Each ran twice for 180 s under Jazzer, from one random input, on a busy 8-core VM. No input failed. An input has up to 4,096 bytes, and many requests.

| Product commit | `fix` | `http` | `fix-requests` | `http-requests` |
|---|--:|--:|--:|--:|
| 552cfc17 | 28,271 | 69,011 | 6,099 | 31,129 |
| 83baf2e4 | 23,004 | 60,998 | 5,144 | 29,682 |

## The design at that time

| Target | Input | Requirement |
|---|---|---|
| `stages` | Logged records, through the three state machines | No exception. Batch boundaries, index sizes and reloads change no digest |
| `datagrams` | Clients' messages and slot datagrams, and unauthenticated bytes | No node stops, and another gateway is served |
| `messages` | Replayed and truncated messages between nodes, and bulk requests, under load and faults | Every simulator check |
| | The same with forged values, types and senders | No exception but a failed invariant or check |
| `files` | One machine's log, vote, manifest, snapshot and index files: overwritten, truncated, exchanged, outdated or deleted | Every simulator check |
| `fix`, `http` | A client's messages and requests, with altered fields, framing and sequence numbers | No exception, well-formed answers, and no submission beyond the client's permissions |
| `fix-requests`, `http-requests` | Well-framed requests with altered, repeated or missing fields and credentials | No submission without the password. Each submission equals an independent reading of the fields. One answer per request, an acceptance only after the cluster's, and no password in the log |
| `manifests` | A manifest body with a valid checksum | It is rejected, or equal after encoding and decoding |

`mvn verify` runs each target on a few seeded inputs, without Jazzer.
