# One layout for all requests

**Problem.** A standard request took 60 bytes in the log, which every sequencer writes and every link carries. Each type had its own fixed
SBE block with 8-byte numbers, an 8-character symbol and a day number whose sign and highest bit had meanings. A broker's further fields
had no room, and eight files listed every record type.

| Option | Result |
|---|---|
| Keep SBE, with narrower fields | A quantity or price may have 63 bits, so the fields cannot be narrower |
| Variable-length integers with a continuation bit | Not built: a branch or a bit extraction per byte, which C1 compiles badly |
| **A 16-bit descriptor with the three lengths** | Chosen. Each number is one load and one mask |
| Send a hash instead of the ID | The audit needs the text, and a client could choose collisions |
| **Pack UUIDs and hexadecimal IDs** | Chosen. A UUID takes 17 bytes instead of 37. Other IDs stay text |
| Hash the packed bytes | Saves the unpacking, but the stored keys of earlier releases are hashes of the text, and cannot be recomputed |
| A unit of 0.000001 for all numbers | A stored quantity or price may not fit it. Further decimals become optional fields, so common requests pay nothing |
| A 9-bit record length | Not needed: the longest request has 233 bytes. It would also reframe an old log's records of unknown type |

An order with a 2-byte account, a 12-character ID and a 4-character symbol has 30 bytes, against 52, and [standard traffic](audit-writer.md) has about 34.
A type is one line of `RecordType`, with its
required and optional fields, from which `RequestReader` validates it. [The order stage](order-stage-batches.md) has the cost of decoding.

`RecordType` stays one enum, because a code must be unique. Its schemas are split by sender, and code that handles a whole group tests the sender.
