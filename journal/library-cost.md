# The library's cost per request

**Question.** Can a few threads submit 4,000,000 requests/s? The earlier benchmark was limited by the cluster, so
`ClientApiBenchmark` now runs against a stand-in on another thread, with real sockets, authentication and three copies of
each reply. It sends the standard orders and cancels with 4,096 outstanding, in datagrams of 8,972 bytes.

Three alternating runs on three cores of a shared 32-core VM with a load average of 50 to 78, each the median of its last
three 2 s rounds. Two runs of one build differed by up to 20%.

| API | CPU ns per request | Million requests/s | Bytes allocated |
|---|---|---|--:|
| `Gateway`, `AsciiText` IDs | 347, 301, 379 | 2.8, 3.4, 2.2 | 0 |
| `Gateway`, `String` IDs | 427, 326, 398 | 2.2, 3.1, 2.3 | 0 |
| `GatewayClient`, before | 981, 1,099, 975 | 1.9, 1.7, 1.2 | 431 to 455 |
| `GatewayClient`, after | 710, 733, 814 | 2.7, 2.8, 1.6 | 239 |

So two `Gateway` threads suffice. Of the Java samples of one, 26% are HMAC-SHA-256, about 23% checking the texts, and 6% packing
UUIDs. The rest is spread over the queues and the replies. GMAC would remove most of the first, but needs OpenSSL in every client.

**`GatewayClient`.** The submitting thread spent 38% of its samples on a linked queue and a semaphore, and 7% on waking the
poller, all of them cache lines that the polling thread writes too. Now it appends the record to a buffer under a lock,
and the poller swaps two buffers. Futures are found by index and not in a `HashMap`, and a batch of completions is
checked by one flag. These were measured together only.

**What failed.** Converting a `String` is about a fifth of the thread's samples. Packing eight characters per step through a
`MemorySegment` was no faster (443 to 510 ns, against 380 to 508). A `charAt` loop for `String` gave 345 to 390 against 326
to 427, which is within the noise, so the one loop stays.
