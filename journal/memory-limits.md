# Limits that follow the memory

## Problem

The default limit was 50,000,000 open orders on any machine. All three risk replicas ran out of heap at the same request, and again at each
restart: at 38,000,000 orders with 4 GiB, and 9,000,000 with 1 GiB. Accounts (up to 10^9) and the index cap (4 GiB) had the same fault.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Whose memory counts | The second-largest replica's, in the log | The smallest: one small machine would reject orders for all |
| Bytes per row | The worst case, in which every row changes during one snapshot: 161 per order, where 60 to 75 are usual | Aborting a snapshot after an eighth of the rows: half as many orders again, but all replicas could abort together |
| Accounts | Their own logged limit, with at most half of the memory | Reserving all configured accounts: sparse numbers up to 10^9 would leave nothing. One shared limit: a table keeps its memory when it shrinks |
| A spare | Needs three quarters of the limits' memory | All of it: an equal machine with another mix of nodes would be refused. Only the current state: it could fail later, as the second of its group |
| An exhausted heap | The JVM sends itself SIGKILL | `CrashOnOutOfMemoryError` writes a report per restart. A handler misses errors that a thread pool catches |

The old tables had no useful bound: segments were 31 to 62% full, and a slow disk let the snapshot queue grow to a whole file.
[Dense rows](incremental-snapshots.md) came first for that reason.

## Result

Twelve nodes with `-Xmx192m` logged a limit of 185,271 orders. Of 750,000 checked requests, 542,229 were rejected as
`too_many_open_orders`. No node exited, and the cluster restarted at the limit.

## Budgets that add up

That run proved less than it seemed: a full ring and window are 320 MiB, and it never filled them. The shares had floors that ignored this.
A spare's first node also kept the whole machine as its share. All figures here are computed, not measured.

| Question | Choice | Rejected |
|---|---|---|
| Too little memory | Rings shrink to 16 MiB; below that, the node refuses to start | Refusing at the full ring size: 12 nodes would need 4.9 GiB |
| Rings on a spare | Sized for a full spare from the start | Resizing a ring in use |
| Risk tables on a spare | The replica rereads its machine's slots every 9 s, and reports the smaller share | A fixed share per slot: a spare of the members' size could take no risk slot |
| The index on a spare | Its node restarts once it exceeds the smaller cap | Lowering the cap in place: evicted buffers do not return to the system. Restarting at each new slot: groups are degraded just then |

## What remains

- The sessions' queues count against the heap, but not against the machine. Gateways that `resize` adds count from the next start.

The limit later followed the [smallest replica](bugs/bug-smallest-risk-replica.md), and one that is [too small for the state](bugs/bug-risk-memory-shortage.md) waits instead of crashing.

## Bounds inside a node

These bounds cause waits or retransmissions, and never change an answer.

| Subject | Bound |
|---|---|
| Cache of recent log entries | 16 MiB |
| Entries for the audit record and the feed | 8 MiB, or up to 44 while the writer is behind |
| Log entries in flight to a follower, or buffered after a gap | 8,192 |
| Sequencer snapshots that await a stable checkpoint | 16 |
| Batches ahead of a stage's second-fastest replica | 2 MiB or 2,048 batches |
| Retransmission ring; receive window | `ring_mib`, or down to 16 MiB with little memory; four times the ring |
| The ring of a sequencer or order replica | 6 s of the highest rate so far: from `ring_mib`, or half of it for a sequencer, up to 8 times `ring_mib` if the machine has the memory |
| Retransmission to one receiver | 48 MiB/s, or 16 to an ejected node |
| Incomplete packets | 1,024 of up to 64 KiB, for 500 ms |
| Replay windows | 2,048 datagrams, for 16 streams per sender, or 512 of all operators |
| Remembered TCP requests, until the challenge changes | 4,096, or 10 s |
| Spare UDP sockets, for sends beside a full buffer | 256 |
| Digest samples awaiting comparison | 1,021 batches |
| Pending file reads | 64 |
| Files waiting for the disk | 2 per table of the index, and 7 for each of the two logs of decisions |
