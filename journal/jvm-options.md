# JVM options and warm-up

Each figure is one run on an 8-core VM with a noisy host, so only large differences count.

## Collector

At 100,000 requests/s:

| Collector | Idle RSS (MB) | Longest safepoint |
|---|---|---|
| **ZGC** | 114-141 | No collection in 45 s |
| Shenandoah | 108-141 | No collection |
| Serial, 8 MB young generation | 85-110 | 143 ms |
| G1 | 97-123 | 196 ms |

ZGC's heap is shared memory, which gets no transparent huge pages on this kernel. That looked like
the reason for slow table lookups, and was not: with Serial, huge pages and full inlining, the order
stage went from 1.91 to 1.80 cores and the risk stage from 1.05 to 0.96.

### Periodic collections

"No collection" was not only good news. In 14 minutes at 400,000/s, a sequencer grew by 8 MiB per
minute, and an order replica by 68 MiB per minute outside its locators. The growth is garbage: over
150 s at 60,000/s, the live heap went from 96.3 to 96.4 MB and from 79.3 to 80.5 MB. ZGC does not
collect while the heap is a small fraction of its maximum. A smaller maximum would limit the open
orders, so the nodes now collect on a timer.

`benchmarks/run-soak` at 250,000/s, RSS growth in MiB from minute 1 to minute 4:

| Minor collection | Sequencer | Order, without locators | Risk | Reply | p50 and p99 of the run (ms) |
|---|--:|--:|--:|--:|---|
| None, 240 s | 28 | 91 | 10 | 16 | 4.7, 16.0 |
| **Every 30 s**, 300 s | 1 | 11 | 12 | 3 | 5.2, 19.0 |

One run each cannot separate the latency difference from noise. The 360 pauses had a median of 19 us
and a maximum of 2 ms, and the slow seconds recur with the checkpoints' period of 10 s, not every
30 s. The risk stage's growth is unchanged and unexplained, and the order stage added 23 MiB in
minute 5. The heap after a minor collection still grew by 2 to 5 MiB per minute, so a major
collection is needed too.

A third run, of 160 s with both timers, had a p50 of 3.8 ms and a p99 of 13.6 ms. Its one major
collection ran on all 12 nodes at once for 70 to 210 ms, freed at most 14 MiB each, and coincided with
a second whose p99 was 64 ms. Major collections then ran only once an hour.

The timers were a mistake too. The first minor collection took 0.12 to 0.32 s on each of the 12 nodes
in the same second, because they start together. `CollectionSchedule` replaced both timers: each node
has its own 5 s of every minute, and collects with one thread if its heap has grown by 16 MiB.
The independent check then saw one JVM make 14 MB of garbage per second, where escape analysis had
missed an allocation. So a node also collects out of turn after 192 MiB of growth.
The condition of 16 MiB was [removed later](soak.md#changes).

The Serial collector was tried again with large arrays allocated in the old generation and no
survivor copying. Its young pauses under load were still 30 to 40 ms.

## Compiler

A cold cluster refused requests for its first 5 to 10 s at 400,000/s. The C2 threads of the 13 JVMs
still took 35% of the machine some 15 s into the load.

| Options, at 100,000/s for 18 s | C2 CPU seconds | p50 of the first three seconds (ms) |
|---|--:|---|
| Defaults | 73 | 961, 818, 531 |
| No uncommon traps (`PerMethodTrapLimit=0`) | 59 | 215, 65, 24 |
| **Less inlining** (`FreqInlineSize=100`, `InlineSmallCode=1000`) | 34 | 234, 11, 10 |
| Both | 31 | 27, 8, 12 |

Both were adopted, which was a mistake. Without traps every method carries its exception paths, and
becomes too large to inline under the lower limit: a one-line table accessor took 0.65 cores. A
receiver type that first appeared after compilation was never inlined either. Traps went on again.

Less inlining alone costs nothing measurable later: at 400,000/s the p50 was 10.5 ms with it and
10.0 ms with only `InlineSmallCode` lowered. Lower tier-4 thresholds then removed the refusals of the
first seconds in that run. Disabling tiered compilation did not (p50 12.3 ms, refusals remained).

### Deoptimization

A log of a 21 s run showed about 110 distinct sites that discarded compiled code after the warm-up.
The replicas are deterministic, so all three do it at the same request, and redundancy hides nothing.
Half of the sites were in the first two seconds: branches that the warm-up had never taken.

With `-XX:-OmitStackTraceInFastThrow`, disabling traps costs only about 10% more time in the stages.
Without faults its gain stayed within the noise. Whole-run p99 in ms at 400,000/s, in alternating runs:

| Machine | With traps | Without |
|---|---|---|
| 8 cores, while a gateway bug dominated the tail | 61, 50 | 44, 43 |
| 8 cores, after its fix | 12.5 | 14.9 |
| 32 cores | 4.7, 3.4, 2.6 | 4.0, 3.5, 2.3 |

A failover decided it, because it takes many branches for the first time. Killing the leader on 8
cores delayed requests by 200 and 106 ms with traps, and by 72 and 73 ms without. Traps are off.

Halving the inlining limits again gained nothing (66 ms in the first row's series). With the default
limits the compilers still took 1.4 cores 12 s into the load, and the run refused 3% of its requests.

## Start-up

CPU seconds of 12 nodes until the cluster is available on 8 cores, one run each:

| Options | C2 | C1 | Other | Available after | Idle RSS (MB) |
|---|--:|--:|--:|--:|---|
| Low tier-4 thresholds for all code | 10.9 | 7.2 | 16.3 | 5.4 s | 111-146 |
| An AOT cache per role, trained under load | 9.9 | 6.6 | 13.2 | 5.1 s | |
| Low thresholds only for our packages | 6.1 | 7.9 | 16.7 | 4.9 s | 108-142 |
| **That, and a class data archive** | 3.4 | 5.2 | 10.0 | 3.0 s | 95-125 |

The AOT cache was expected to win through its method profiles. With ZGC on JDK 25, replaying them
changed neither the compilers' time (34.2 against 33.9 s after 10 s of load) nor the first seconds'
latency. The last row used a static archive. The build writes a dynamic one, which needs one JVM run
instead of two, and falls back to the JDK's archive if it does not fit.

## Warm-up

| Option | Result |
|---|---|
| Each node runs a private pipeline first | Not built: every JVM would compile all four roles |
| Each node drives its state machine with synthetic batches | Not built: it leaves transport, links and log cold |
| An AOT cache | Start-up CPU per node fell from 1.85 to 1.25 s. It warms nothing; see above |
| **Real traffic on reserved scratch accounts** | Warms exactly the code that runs, on one machine or many |

Six seconds decide 330,000 to 500,000 requests and include the cluster's first checkpoint, which
otherwise stalled the stream for 50 to 110 ms. The costs are that the scratch requests take sequence
numbers and index entries, and that the first `up` is slower.

The first warm-up repeated one round of 16 requests. It now sends the generated mix, with retries,
conflicts, rejections, bursts and orders that outlive the direct-mapped rows; that change was not
measured alone. The first second of `bench` on 32 cores still has a p99 of 50 to 120 ms, and the
second 3 to 12 ms. The load generator's own JVM is cold then, and its share was not separated.

## The range of the scratch accounts

The 4,096 accounts first began at `Long.MIN_VALUE`. A faulty client can send that value, and its requests were accepted
and left out of the audit. They now begin at an arbitrary negative number. A gateway could still address them
on purpose, so the risk stage now knows them only in operator sessions. The warm-up of `replay` keeps its gateway sessions,
because their code is what it has to compile, and its requests are rejected. In three alternating runs at 400,000/s on 8 cores
after `up`, the first second's p99 was 21, 26 and 27 ms before that change, and 30, 21 and 19 ms after it.
