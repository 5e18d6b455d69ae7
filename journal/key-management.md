# Revoking and rotating keys

## Problem

All keys derived from one node key that could not change, so a retired gateway's key still moved money. Any operator could claim any name.

## Model

A **generation** is one node key, and a rotation starts the next. Within each, a holder has one key per **issue**, and a revocation ends an
issue. An envelope names both in a byte each. The `KeyTable` has the active and the oldest generation and each holder's issue. All its values only
grow, so logs, files and peers can be merged in any order, and each command is safe to repeat.

| Question | Decision | Rejected |
|---|---|---|
| Where is the table? | In each partition's log, for the exact sequence number and the audit, and also in `node.key` | Only the log: a restarted replica, a supervisor, and a sequencer that serves its files before its replay would accept a revoked key |
| How do replicas get it? | A sequencer offers it to each boot of a node until that confirms | With each heartbeat: it would cost something for ever after the first rotation |
| A new key for a revoked ID? | The next issue | The next rotation, which locks out every idle holder |
| Is the lockout exact? | A run with `ChangeKeys` ends its batch, and the leader closes the sessions before it stamps again. A relayed message names its issue | Checking only in the transport: other requests share the batch, and a lagging follower relays |
| Which operator sent a command? | Named operators are principals with their own session IDs, so a reply replica knows the key without new state. The leader overwrites the name | Rejecting a wrong name: a numbered request cannot be dropped, and no reason code was left |
| How many records? | One, with four actions | Four types, each with cases in eight files |

## Rotation

1. The command stores a new generation in its file, and offers it to all nodes and supervisors. It finds replacements, spares and the other site in their answers.
2. It logs `ACTIVATE`. Nodes send with the new key, and offer it to each client that uses the old one. They answer a client with the key that it used last.
3. After 3 s without a use of an old key, it logs `RETIRE`, and the files drop the old key.

Whoever hears of a newer generation reads its file again, and otherwise asks that peer. So a paused node, a returning machine and a lagging standby need no special case.

| How does a new key travel? | |
|---|---|
| Only by copying files | Safest, but "one command" would need SSH to every gateway. It remains the way for holders that are down |
| Wrapped with the old key | A later leak of the old key and a recording would reveal every later key |
| **X25519 between single-use secrets, authenticated by the old key** | Chosen. It runs on a worker, because the JDK's first exchange takes tens of milliseconds |
| Sealed to a key pair of each machine | A machine that was down could follow by itself after the retirement. But that pair is one more key that never rotates |

A machine that has only the retired key cannot be told from a thief. So the command stops before step 3 while a machine is silent, unless forced.
A single node that is down is no obstacle, because its machine's other processes write the shared file.

A client's key is handed over only for the active generation. The table that activates it has all earlier revocations, so a node with a
stale table cannot serve a revoked holder. Only the first feed key derives from the operator key, as in the releases.

## Under load

`benchmarks/run-rotation 3 4`: two rotations at 400,000 checked requests/s, on 16 cores of a Xeon whose other cores and only disk were busy. One run per row.
Each rotation took 4.2 to 4.5 s, and no request was refused.

| Slowest request, ms | First rotation | Second | Other seconds |
|---|--:|--:|--:|
| Cold code | 88 | 43 | 30 |
| With a rotation in the warm-up | 61 | 35 | 21 |

So the warm-up's gain is within the noise of these runs. In the slow seconds of the second run, the sequencers' log writes took up to 12 ms, while five directories
on that one disk synced their key files, and polling threads were blocked for up to 13 ms, for a cause that was not traced.

On a host whose vCPUs waited 642 s in 736 s, and beside a rolling upgrade on the same disk, the two rotations' slowest requests took 121 and 317 ms, and that of the other seconds 71 ms.
On tmpfs they took 79 and 32 ms, against 9 ms, so the disk is not the only cause. The other is not traced.

## What failed

- A restore kept the shared operator key revoked, and generated no other, so no command could run. `KeyProcedureTest` found it.
- The simulator's scenario passed 16 seeds without the rule that a revocation ends its batch, because its load is too low to share one.
  `stampsNoQueuedRequestAfterItsRevocation` fails without it.
- "No old key for 3 s" is also true while a gateway is cut off, or the whole site is paused. The leader now counts an open session for 12 s after
  its last message, and the command does not count an outage. A subscriber that is cut off for those 3 s still needs a copy of its file.
- Gateways that share datagrams use one key from all of theirs, and an envelope cannot name 255 issues. So a range has only first issues, and each
  message is checked by its gateway. A range with a revoked member cannot form the next generation's key, and its process must restart.

## Details at `5c76bcc3`

Run `./orderpipe rotate-keys DIR`, but not during a `split` or `standby`. It takes about 4 s. At 400,000 requests/s,
`benchmarks/run-rotation 3 4` refused none, and the slowest took 61 ms.

1. It installs a new node key on every machine.
2. It activates that. Each `keys` directory with `node.key` gets all new keys. Running gateways and subscribers fetch
   theirs, and rewrite their files. Revoked holders get none.
3. It retires the old keys, 3 s after their last use.

While a whole machine is down, or a client keeps its old key, it exits with 1 before step 3. Repeat it later, or pass
`--force`, and then copy `node.key` to that machine before `up`. Holders that were not running need a copy of their file, from
`issue-key`. Backups contain no keys, so older ones still restore.

A FIX or HTTP client holds only a password. It has 192 random bits, so an unsalted SHA-256 hash
suffices to store it. The gateway's log never quotes a received message.

A client's key is `HMAC-SHA256(node key, "client N")`, with ` issue I` appended after a revocation. The feed is client 1065, but its first key is
`HMAC-SHA256(operator key, "feed")`. A key file has 64 hexadecimal digits, or after a change the lines `principal N`, `issue I`,
`key GENERATION HEX`, for the nodes `table HEX` with the revocations, and `end`.
