# Naming the cause of a slow second

## Problem

Two seconds with a p99 of 22 ms on 32 cores were [never traced](latency.md): a trace has to be started before the event.

## Options

| Option | Verdict |
|---|---|
| Flight Recorder, always on | Not built: it sees neither run-queue waits nor steal |
| Reading kernel counters around every cycle | Not built: three system calls per cycle, of which a busy node has tens of thousands a second |
| **Reading them once per millisecond, between cycles** | The difference also covers up to 1 ms before the delay, so causes of short delays are less certain |

The counters are the thread's CPU time, run-queue time, page faults, block reads and sleeps, and the JVM's pause count and
compilation time. Steal is what remains. The record's own cost was not measured alone.

A blocked thread that a datagram wakes, and that then waits for a core, has no long cycle. So the kernel's run-queue time counts
as a delay by itself. The record keeps one entry per second and cause, because an overloaded node has hundreds of delays a second.

## What it showed

On three 4-core servers, nearly all of the longest delays were `run_queue`, at 5 to 14 ms. That led to [own cores](own-core.md).

On a VM whose host withheld ten cores, it reported 1,885 delays as `steal` and 12,373 as `computation`: a slowed node builds
a backlog, whose cycles are long in their own right. Read any `steal` entries first.

## Which delay mattered

Most delays hit one replica and slow no request, so a second's longest ones often did not explain it. `bench` now lists first those that overlap the second's slowest
request, and records its own senders' delays too.

The record still cannot say which thread had the core, or that `computation` was spent in the kernel: the kernel's split of CPU time has a resolution of one tick.
[Those took `perf`](slow-seconds.md).
