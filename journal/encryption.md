# Encrypting all traffic

## Problem

Orders crossed the network in plain text. The cipher may cost 10% of the highest rate and 0.1 ms of p99, must allocate nothing
per datagram, and must survive a repeated nonce, because [a resumed VM repeats its counters](bugs/bug-gmac-nonce.md) and its random
generator. That excludes plain AES-GCM, ChaCha20-Poly1305, and random nonces.

## Candidates

`CipherBenchmark`, one run on one core of a busy Xeon (Sapphire Rapids), with OpenSSL 3.0.19. Microseconds to seal a packet:

| Cipher | 128 B | 1,456 B | 8,000 B | 25,000 B | With C1 only, 1,456 and 25,000 B | Garbage |
|---|--:|--:|--:|--:|--:|--:|
| OpenSSL's HMAC as the IV of its AES-256-CTR (**chosen** for clients and small packets) | 1.16 | 1.87 | 9.0 | 27.0 | 2.8, 26.8 | 0 |
| The HMAC of OpenSSL's GMAC as that IV (**chosen** between nodes from 1,024 B) | 1.54 | 1.67 | 4.6 | 9.2 | 1.9, 10.0 | 0 |
| The first with the JDK's SHA-256 and AES (**chosen** without OpenSSL) | 0.70 | 2.26 | 12.7 | 35.8 | 32, 618 | 0 |
| AES-GCM-SIV, Conscrypt 2.5.2 | 5.8 | 6.2 | 8.4 | 15.7 | 6.2, 15.6 | 200 B |
| AES-GCM-SIV, Bouncy Castle 1.80 | 5.3 | 28 | 131 | 329 | 50, 589 | 2.5 KB + the input |
| AES-GCM-SIV, OpenSSL 4.0.1, by `openssl speed -aead` | 71 | 72 | 87 | 121 | | |
| AES-SIV (RFC 5297), the same | 2.9 | 5.6 | 15 | 39 | | |
| For comparison, the JDK's AES-GCM, which a repeated nonce breaks | 1.7 | 2.2 | 2.3 | 5.4 | 82, 1,371 | 1 KB |

The counter mode alone, which is all that encryption adds, takes 0.3 us + 0.2 ns per byte with OpenSSL, including two copies. The JDK's
takes 0.56 ns per byte with C2 and 18 with C1, which has no AES intrinsic. The 70 us of OpenSSL's GCM-SIV are a fixed cost per call that
was not investigated; Debian 12 has no such cipher in any case.

| Not measured | Why |
|---|---|
| Amazon Corretto Crypto Provider 2.5.0 | It registers no GCM-SIV, and its library exports none of AWS-LC's symbols |
| Tink 1.18 | As far as I know its GCM-SIV calls a provider such as Conscrypt, and its API returns a new array for each message |

I expected a library's GCM-SIV to win. It derives two keys for each nonce, which dominates at our sizes. Conscrypt's jar has 4.5 MB and no
library for AArch64, and the client library would need native code or Bouncy Castle to talk to the nodes. The chosen construction adds
nothing to a release archive, and all its forms can read each other.

## Construction

It is SIV (Rogaway and Shrimpton): a pseudorandom function of header and plaintext is both the tag and the IV of a counter mode, under
independent keys. Both [existing tags](datagram-authentication.md) are such functions, so packets do not grow, and a group's packet is
encrypted once. A repeated header reveals only whether two whole packets are equal. A receiver decrypts before it verifies, in a buffer that
nothing else reads.

The JDK's own counter mode allocates for each IV, so `JdkAesCtr` encrypts an array of counters. `SivCipherTest` compares both
implementations with that mode, across each carry.

**Traffic inside one machine is encrypted too.** Sending the local copy before encrypting would save a third of the decryptions. But it
needs a flag that the shared tag cannot cover, and a receiver that accepts plaintext confirms guesses of a captured packet.

Still readable are the envelope, a fragment's header, the type of a slot datagram, and the text of a failed TCP exchange.
`WireSecrecyTest` searches all datagrams and TCP messages of a simulated cluster with a standby for a planted account and ID.

## Cost in the cluster

The commit that encrypts against its parent, alternately on one quiet 32-core EPYC VM, with `benchmarks/run-lan 3 4`. Each turn ran 15 s at 400,000/s after
8 s of warm-up, and then 5 s at an offered 2,400,000/s. Every answer was right, and none was refused at 400,000/s. Latencies are in ms.

| Build | p50 | p99 | Worst second's p99 | Overload: million decided per second | CPU wait, s |
|---|---|---|---|---|---|
| `07e95146` | 1.24, 1.08, 1.38 | 2.71, 2.20, 2.93 | 5.3, 2.5, 4.0 | 1.49, 1.73, 1.65 | 0.12, 0.10, 0.27 |
| `0749c0b8`, encrypted | 1.29, 1.19, 1.16 | 2.71, 2.46, 2.35 | 3.1, 3.7, 2.8 | 1.61, 1.64, 1.68 | 0.13, 0.10, 0.10 |

The median rate is 0.6% lower, and no latency differs beyond the ranges. The p99 varies by 0.7 ms between turns, so these runs cannot resolve
0.1 ms. By the table above, a request's seven or so hops add about 15 us, and its roughly 450 bytes per machine about 3% of that machine's work.
Machines with one core or eight, and the later lookup of each packet's generation, were not measured this way.
