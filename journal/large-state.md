# A broker's state in one partition

## Problem

One partition on three 8-core machines should hold 50,000,000 accounts, 100,000,000 positions and 20,000,000 open orders, at 2,000,000 requests/s with a p99 of 3 ms.
The load of that state should take 2 minutes, and the rejoin of an empty machine 60 s. [The tables](off-heap-tables.md) were rebuilt for it.

## Method

`benchmarks/run-large-state 3 8 ACCOUNTS` loads the state through the client library, in an order unrelated to the rows', and requires every request to be accepted.
The checked traffic then uses a fiftieth of the accounts, scattered among the rows, because the checker's model of all of them does not fit beside three replicas.
So the other accounts are checked only by their acceptance, the gauges and the replicas' digests. All machines share one disk.

## What was wrong

| Finding | Change | Effect by itself |
|---|---|---|
| A replica chose its checkpoint, loaded it for 11 s, and replayed that time for 12 s. At full size the backlog would leave the rings | It preloads, and after a long preload fetches a newer checkpoint, of which it reads only the new files | Catching up takes 0 to 2 s |
| A checkpoint during the load took 23 s, and the replicas skipped four. The disk wrote 466 MB/s | Appended rows get no stripes | Not timed alone |
| A preload of 5.9 GB took 26 s | Received files are read from the page cache | Not timed alone |
| The log's writes stalled for 128 ms after a checkpoint. The deleter freed 13 MB/s, and the rest of a file at once after 8 s | Its steps follow its backlog | The longest write beside the deletion of 700 MB: 82, 58, 73 ms before, and 14, 9, 8 ms after, in turn |

## Every run

No checked answer was wrong. The first and third ran on 3 x 4 cores of a Xeon VM whose other 16 cores had a load of 25 to 80, and the second on a quiet EPYC VM whose vCPUs waited 58 s.

| Accounts | Build | Load | Traffic | Empty rejoin at 400,000/s: order, risk |
|--:|---|--:|---|---|
| 10,000,000 | Off the heap | 33 s | Brokerage at 800,000/s: 2% refused | 25, 40 s |
| 40,000,000 | Also the parallel load and the later checkpoint | 172 s | Brokerage at 2,000,000/s: 605,000/s served | 53, 84 s; p99 79 ms |
| 10,000,000 | Also the second and third change | 31 s | Standard at 600,000/s: p99 131 ms, from the deleter | 15, 20 s |
