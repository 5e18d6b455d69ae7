# A batch always fits one datagram

## Problem

One disk write covers about 100 requests at 400,000/s, or 6.5 KB, but an Ethernet datagram carries
1,472 bytes.

## Options

**Fragment large batches.** A receiver could then assemble a batch from fragments of different
replicas, one of which may be wrong. It could verify the digest only after reassembly, and would not
know whom to blame. NAKs would need a second level of numbering. Not built.

**Limit a batch to one datagram**, and let several batches share a disk write. Chosen.

## Consequences

- [Compression](compression.md) later added fragments, but within one sender's datagrams only.

- One log entry is one batch and one link message. The log's entry hash is the link digest, so a
  sequencer emits an entry unchanged and hashes it once.
- A stage's output must fit too. No output record is longer than the larger of its logged record and
  26 bytes, so the sequencer reserves at least 26 bytes per record (`BatchLayout.getReservedBytes`).
- Records shrink on the way: an order takes 40 bytes plus its ID in the log, 26 bytes into the risk
  stage and 3 into the reply stage. A datagram holds several messages, so later links carry several
  batches in each.

A [later change](data-path.md) lifted the limit: the transport fragments one sender's signed packet, which avoids both objections.
