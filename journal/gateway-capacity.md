# The gateway's capacity

## Problem

On 2 cores, `202164c2` served 1,000 FIX sessions at 30,000 requests/s. One thread did everything, so more cores changed nothing. The
targets are 100,000/s at a p99 of 3 ms, 1.7 times that on 4 cores, and 50,000/s for 10,000 sessions and for HTTP.

## The limit

With many sessions, each request is one read and one write, and on loopback the write also delivers the packet. A loop that did
only that took 10.5 us per request on the busy development machine, of which 7.7 were in the kernel. The old gateway took about 17 us
there. Two cores have 20 us per request at 100,000/s, so both must be used, and evenly.

## Threads

| Option | Verdict |
|---|---|
| Sessions sharded over event loops | Every request and result crosses a thread anyway, because there is one cluster session. A reconnect must also move its socket to its session's loop |
| Netty's loops beside the polling thread | On 2 cores either one loop makes all system calls, which fills its core, or three busy threads wait for time slices of 3 ms |
| All logic on the polling thread, and the system calls divided by weight | Chosen at first; see the last section. The polling thread has a ninth of the sockets on 2 cores. The first socket is its own, so a single session has no hand-off |

The first two were not built. Sessions, stores, the quota and the order layer need no locks.

## The polling thread

Its CPU time per request, in an overload, on 2 shared cores:

| Change | us |
|---|--:|
| The quota alone, on the old request path | 13.1 |
| I/O threads, the store, and the order layer without day searches | 8.3 |
| Fields parsed and encoded in place instead of by Philadelphia; tags as array indexes; a cached wall clock | 4.9 |

These are single runs beside other work, the first with ZGC and the others with the serial collector. What remains is flat: no method
has over 4%, and most samples are cache misses on a session's objects. A FIX request allocates nothing. An HTTP request allocates 9 KB.

Three periodic costs grew with the sessions, and were bounded: the timers run in slices of 32 connections, the clients' files are
watched instead of read ten times a second, and a cycle handles at most 8 KB of input before it polls the cluster.

## Settings

One run each on a quiet 32-core AMD EPYC machine, with `run-lan 3 4`, 4 s after only 7 s of warm-up. The cells are p50 and p99 in ms.
The polling thread still had a quarter of the sockets.

| Setting | FIX, 1,000 sessions, 100,000/s | FIX, 10,000 sessions, 50,000/s | HTTP, 50,000/s |
|---|---|---|---|
| ZGC, spinning for 0.2 ms | 4.6, 36 | 1.0, 6.1 | |
| Serial collector, compact headers, huge pages | 4.1, 24 | 1.5, 9.2 | |
| No spinning | 9.9, 20 | | 11, 205 |
| The polling thread has a third of the sockets | 10, 36 | | |
| No spinning, and Netty may use Unsafe | | | 380, 1,274 |
| One HTTP event loop | | | Saturated at 29,500/s |

ZGC stays: the serial collector gained nothing clear, and paused for 70 ms after 10,000 logons. Wrong guess: that a quiet machine
would be much faster per request than the busy one. The polling thread was the limit, so its share of the sockets was cut to a ninth.
HTTP then got one wake-up per batch of requests and a cached login per connection. Those three changes were not measured one by one.

## Result

`202164c2` and `1c42136d` in turn on that machine, 5 s after 12 s of warm-up (7 s for the old one). A late request had no acceptance
1 s after the run. There are fewer than three runs of each load.

| API:connections:rate:cores | Build | Accepted/s | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| fix:1000:100000:2 | Old | 499; 3,895 | Late | | | | |
| | New | 99,779; 100,126 | 4.6; 1.5 | 41; 20 | 63; 38 | 118; 60 | 51; 31 |
| fix:1000:70000:2 | New | 70,040 | 1.0 | 9.9 | 31 | 55 | 25 |
| fix:1000:170000:4 | New | 169,066 | 14 | 162 | 212 | 243 | 191 |
| fix:10000:50000:2 | New | 50,197; 49,922 | 1.2; 1.2 | 3.8; 6.6 | 8.6; 10 | 13; 17 | 4.7; 9.7 |
| fix:1000:1900000:2 | New | 190,852 | Late | | | | |
| http:1000:35000:2 | Old | 26,245 | 3,396 | Late | | | |
| | New | 35,202 | 2.6 | 9.3 | 15 | 26 | 9.7 |
| http:1000:50000:2 | New | 50,034 | 4.2 | 20 | 33 | 61 | 26 |

The rates are reached, but not the p99s. What stands in the way:

- The polling thread saturates at about 190,000/s whatever the core count, so 170,000/s queues.
- With 1,000 sessions there are stalls of 50 ms even at 70,000/s, and with 10,000 sessions there are none. Only the former's stores
  grow during a run, on the polling thread and on the disk that the cluster syncs. Locally a growth step took 30 to 66 us on average
  and up to 6.7 ms. This cause is unproven: test it with `--fix-store` on tmpfs, and then grow the stores on another thread.
- HTTP takes 37 us per request, of which the bare Netty server takes 18.

## The profile, and one thread per session

`perf` recorded the scheduler's switches and CPU samples of both cores at 100,000/s, on a busy Xeon machine.

- **The store was a wrong guess.** The polling thread never blocked on it, and its page faults and writes were 2% of the samples. With
  the cluster on tmpfs, the p99 was 9.8 and 14 ms with the stores on the disk, and 14 and 16 ms with them on tmpfs.
- With the cluster on the disk that other work also used, it was 52 to 148 ms. So the long stalls came from the cluster's disk.
- Both threads were 86 to 90% busy. The compiler, the collector and the reload of the clients take a core for up to 8 ms, and at that
  load the queue drains ten times as long. Blocking instead of spinning, short time slices and a lower priority for the compilers
  showed no gain, but those runs had the disk's stalls.
- The polling thread took 7 us per request in Java, which further cores could not share.

So the first option above was built. A connection moves once, before its Logon is handled, to the thread that its SenderCompID
selects. `FixWorker` has the sessions, stores and quota of one thread, and `PipelineChannel` passes requests and results.

| Machine | Load | Build | p50 | p99 |
|---|---|---|---|---|
| Xeon, busy; servers of 2 cores on tmpfs | fix:1000:100000:2 | Before | 1.1; 1.3 | 19; 25 |
| | | After | 1.0; 2.0 | 11; 17 |
| | | After, serial collector | 0.7; 3.0; 2.0 | 9.7; 27; 9.4 |
| | fix:1000:170000:4 | After, serial collector | 0.6 | 4.9 |
| | http:1000:50000:2 | ZGC, and serial collector | 3.0, and 2.4 | 15, and 14 |
| EPYC, quiet | fix:1000:100000:2 | After | 8.7; 2.5 | 109; 24 |
| | | After, serial collector | 1.1; 1.6 | 4.7; 22 |
| | fix:1000:170000:4 | After | 6.5; 1.4 | 65; 8.8 |
| | | After, serial collector | 1.4; 1.7 | 14; 9.0 |
| | http:1000:50000:2 | After | 2.9; 2.0 | 17; 13 |
| | | After, serial collector | 3.6; 3.6 | 28; 15 |

The serial collector also had compact headers and huge pages. All ZGC runs had no proactive collections. `perf` disturbed the first
Xeon runs and the last serial one. The EPYC's CPUs waited 1.7 and 0.25 s for their host, and the old build was not run beside them. Its HTTP runs also
have responses that are encoded in one buffer, and a reused `Request`; those were not timed alone.

Four cores now share the work, but two gain nothing clear. The serial collector may help FIX and harm HTTP, which two runs do not settle.
What stands in the way is the CPU time: of each thread's samples, half are in the kernel, and the rest is flat, with no method above 3%.
Untried: batching the system calls with io_uring, running HTTP on the FIX threads instead of three busy threads on two cores, and a
profile on the EPYC, where two of its CPUs may be one physical core.

## With order events

After the order events, FIX at 100,000/s on 2 cores had a p99 of 95 to 1,069 ms. `async-profiler` sampled that load on a busy Xeon, where
both cores were full, so a request took 20 us:

| Part | Share | us |
|---|--:|--:|
| The clients' sockets: `write` with the delivery over loopback, `read`, `epoll_wait` | 32% | 6.3 |
| Java's channels, selector and the connections' queues | 7% | 1.4 |
| Parsing, checking and submitting a request | 17% | 3.4 |
| Its report, and storing that | 13% | 2.6 |
| The cluster session, with the hand-over between threads | 8% | 1.5 |
| The feed's thread: decrypting and projecting | 11% | 2.2 |
| Offering each event to its client | 7% | 1.3 |
| The compiler, yields and the rest | 5% | 1.0 |

The kernel's 6.3 us are the limit while each request is one read and one write, which gives 310,000/s on 2 cores. No Java method has over
2.2%. Half of `read` was an acknowledgement that Linux sends when a second request arrives before the first one's report, so a queue makes
each request dearer, until it is long enough for batches.

So the gateway sits at its capacity at that rate, and whatever takes a core for a while leaves a queue that drains slowly. These were such causes:

| Cause | Change |
|---|---|
| The index of orders doubled up to 1,400,000 keys, with a rehash each time | It starts at the size that the ring can fill |
| The threads' shares of the sessions ignored the feed's thread, so one core had 10% more work than the other | The polling thread gets 37% of the sessions instead of 42%, and the kernel moves the feed's thread to its core |
| Spinning threads left no idle core, to which the kernel would move that thread | No thread spins |
| The maintenance thread listed all subscriptions 50 times a second | It does so only after a change |
| A gateway without FIX clients got 500 positions a second, each of which woke two threads | It gets 20 |
| Each change decoded its order twice | `OrderKeys` keeps the first result |
| The benchmark reused its clients' names, so a second run loaded the first one's orders, with up to 0.3 cores | Each run has new clients |

None of these was timed alone. The JVM's options were, on a quiet EPYC machine with `run-lan 3 4`, for 5 s after 8 s of warm-up. That build had
the first, fourth and fifth change. A run in parentheses also loaded an earlier run's orders. The cells are p50 and p99 in ms.

| Options | FIX, 100,000/s | HTTP, 50,000/s |
|---|---|---|
| ZGC | 19, 1,013; (15, 1,148) | 3.4, 15 |
| The serial collector, compact headers and huge pages | 10, 86; (57, 3,840) | 3.3, 17 |
| Those, and no spinning | 2.4, 24; (20, 2,005) | 2.1, 21 |
| Those, and the stores on tmpfs | (7.2, 787) | |
| Those, and compiler threads at nice 15 | 31, 3,148; (431, 4,661) | |
| Those, and no uncommon traps | 3.3, 171; (9.6, 882) | |
| Those, and the default inlining | 165, 3,920 | |
| Those, Unsafe for Netty and a young generation of 32 MiB | | 2.6, 13 |

The p99s of seconds are a backlog from the warm-up, in which the compiler competes with the load. Starving the compiler, or giving it more
work, made that worse. The serial collector's cost is its pauses: 1.3 to 2 ms under HTTP, and a full collection once the old generation is full.

Two further changes followed single runs on the busy Xeon:

- Under HTTP the polling thread waited for a core for 0.3 to 0.45 of the time. With a short time slice it preempts the event loops, and the p50 and p99 went
  from 6.7 and 63 ms to 1.9 and 18. The profiler ran during a part of the first run, whose other seconds had a p99 of 32 to 49. That call loads `ConfinedSession`, which discarded the warm-up's code, so it is also made once before the warm-up.
- With 10,000 sessions, the clients' timers took 6% of the samples. A slice now has at most 128 clients. That was not timed.

## Runs with order events

`5c76bcc3` and `7abe604e` in turn on the EPYC machine, 6 s after 10 s of warm-up. The host was contended, and far more so in the new build's runs:
the CPUs waited for it for 222, 5 and 4 s in the old build's runs of 85 s, and for 240, 12 and 36 s in the new one's of 160 s. Semicolons separate the runs.

| Load | Build | Accepted/s | p50 | p99 | p99.9 | Maximum | Worst second's p99 |
|---|---|---|---|---|---|---|---|
| fix:1000:100000:2 | Old | 91,977; 98,360; 101,462 | 327; 33; 36 | Late; 2,041; 3,121 | Late; 2,869; 3,451 | Late; 3,049; 3,545 | Late; 2,777; 3,402 |
| | New | 92,770; 100,137; 99,273 | 432; 6.0; 30 | Late; 97; 2,074 | Late; 202; 2,341 | Late; 243; 2,488 | Late; 186; 2,304 |
| http:1000:50000:2 | Old | 40,109; 50,005; 50,104 | 2,390; 7.5; 7.1 | Late; 50; 46 | Late; 84; 77 | Late; 152; 130 | Late; 71; 60 |
| | New | 51,569; 48,255; 50,356 | 4.4; 74; 14 | 400; 450; 124 | 667; 654; 246 | 949; 792; 500 | 614; 563; 204 |
| fix:10000:50000:2 | New | 50,010; 49,849; 50,459 | 120; 38; 58 | 227; 160; 177 | 238; 168; 183 | 317; 178; 190 | 237; 167; 183 |
| fix:1000:170000:4 | New | 169,788; 169,405; 169,746 | 26; 14; 19 | 303; 249; 312 | 515; 711; 530 | 561; 766; 642 | 498; 606; 440 |
| fix:1000:70000:2 | New, first and third | 69,680; 70,060 | 18; 14 | 87; 51 | 125; 89 | 151; 99 | 114; 78 |
| fix:10000:400000:2 | New, second | 136,538 | Late | | | | |

**HTTP was slower than the old build in two of the three pairs, and the cause is not known.** That build also had no uncommon traps, because the log of
compilations showed that the first real request, and then the first queue, discard the compiled request path. That was removed again, after one pair on the Xeon
(`SERVER_CORES=3` on tmpfs, 4 s after 8 s) with a load average of about 30:

| Load | Without traps: p50, p99, cores | With them |
|---|---|---|
| http:1000:50000:2 | 2.9, 28, 1.61 | 1.6, 22, 1.54 |
| fix:10000:50000:2 | 1.1, 17, 1.75 | 1.2, 13, 1.75 |

So the traps explain little of the EPYC's figures. Besides the host, the suspects are the short time slice and the end of spinning: both add wake-ups, which are dearer on
a contended host. Under HTTP on the Xeon, the gateway took 1.4 to 1.6 cores, against 1.7 for the old build, which spun.

No p99 target is met. What stands in the way is 20 us of CPU time per FIX request, of which the kernel has a third, and 29 to 37 us per HTTP request. Untried: io_uring, a
warm-up that covers the cluster session and the feed, and a poller with timeouts below 1 ms, whose helper thread takes up to 0.11 cores.

**HTTP once more,** `5c76bcc3` and `8c9530f9` in turn, at 50,000/s on a host that was contended again. At equal waits the builds accept the same rate, so this shows no regression in
capacity. It cannot compare their latencies.

| Build | CPU wait on the host, s | Accepted/s | p99 |
|---|---|---|---|
| Old | 209, 152, 144 | 23,221; 31,548; 32,700 | Late in all |
| New | Not separable from another run; 145, 46 | 22,822; 31,240; 51,318 | Late; late; 277 |
