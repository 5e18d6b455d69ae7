# Monitor, audit and log archive

These must cost the main job nothing. All figures are from one 8-core VM that also ran the 12 nodes.

## The monitor is its own process

An HTTP server in each node would add threads, classes and garbage to every node. `monitor` uses the
authenticated status protocol instead. It also sees a whole partition, which lag and digest agreement need.
It does not use the Prometheus client library: the nodes' names and cumulative buckets already have the text
format, and would only be parsed to be printed again. A real Prometheus server scraped it and evaluated the
example rules without error.

At 200,000 requests/s, the monitor was stopped and continued every 10 s. Each cell is the range over four intervals.

| Run | Monitor | Median second's p99 (ms) | Worst second's p99 (ms) |
|---|---|--:|--:|
| 1 | running | 13.0-16.5 | 34-45 |
| 1 | stopped | 11.6-14.0 | 27-31 |
| 2, opposite phase | running | 12.1-20.2 | 29-41 |
| 2, opposite phase | stopped | 14.0-19.5 | 24-62 |

Run 1 looked like a cost, but checkpoints also came every 20 s, and run 2 did not repeat it. The noise is too
large to exclude a cost of a millisecond. Two short runs that started the monitor's JVM together with the
load were worse than two without it (p99 70 and 89 ms against 47 and 51 ms, with the archive on). So
run it on another machine where latency matters.

## The audit works on links

The state machines write index files and delete corrupt ones, so they cannot open a node's directory. Copying
it could take tens of gigabytes. Stored files are immutable, so a directory of symbolic links is enough.

With a filter, the audit replayed 14,900,000 records from the archive in 82 s without the optimizing compiler,
and 2,000,000 from a snapshot in 8 s with it. Exporting 3,100,000 rows as CSV took 63 s without it.

## The archive is a disk decorator

A separate process that copies finished segments would cost the sequencer nothing, but it misses segments
whenever it is down for longer than the retention, which is about half a minute at peak. So the
sequencer's segment worker copies a segment before it reuses or deletes it, and the log's code is unchanged.

The copy is one unpaced 32 MiB write and sync. With three archives on the logs' own disk, p99 at 200,000
requests/s was 47 to 51 ms, against a median second's 12 to 20 ms in the runs above, which were not
alternated with them. An archive on its own disk was not measured.

The [audit record](audit-record.md) has since replaced the archive of segments.
