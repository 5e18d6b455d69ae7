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

## What remains

- A node divides the memory once. Nodes that a spare receives later do not lower what its earlier ones report; only the admission rule protects them.
- Below about 3.5 GiB for 12 nodes, or a heap of 192 MiB, minimum shares apply, and full rings alone can exhaust the memory.
- An upgrade keeps all open orders, also above the new limit.
