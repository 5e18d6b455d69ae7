# The strict schedule on 100 machines

The per-machine chains, the audit record and the single batch controller had never run on one-core VMs.
[The manual](../docs/fleet-faults.md) has the set-up.

## Schedule

The [first run on 100 machines](one-core-failover.md#four-runs-on-100-machines) is recorded only as "up to 14 s tighter", with a fixed fault
less than 28 s after a restart. So this schedule is a reconstruction, meant to be at least as strict: 27 machines are lossy instead of 15, general
loss lasts to the end, and domain 1 fails again at second 122 to 129 instead of 141 or later.

Both fixed power losses were planned 20 s after the previous restart. During run 1, after four partitions had missed the first, the second was moved to 27 s:
a destroyed machine beside a sequencer that has not recovered ends its partition, and with it the check.
The faults were started one by one, so their times vary. In run 3 that gap was 33 s, and domain 3 had fallen silent by then.

## Runs

All three used the same servers, apart from the destroyed ones. Each checked 7,560,000 answers, found all sampled digests equal, and refilled all 52 slots.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Build | `7df19ccf` | `55c09e4d` | `d15bdf38` with `8e217317` |
| Main change | | Sparse rounds wait | Starting spares count as saturated |
| p50, p99, ms | 42, 856 | 20, 171 | 23, 164 |
| Restart to readmission, median and most, s | 17, 33 | 14, 25 | 14, 27 |
| Slowest refill after its move, s | 38 | 37 | 26 |
| Spares with five nodes | 2 | 1 | 0 |
| Refused at domain 2's power loss | 3,933 | 2,731 | 11,821 |
| Refused at domain 1's second failure | 40,837 | 15,870 | 753 |
| Refused at other times | 314 | 0 | 0 |
| Longest delay at other times, ms | About 2,000 | 590 | 739 |

At both fixed faults, the logs show partitions in which a group had only one node that was caught up.

In run 1, one gateway machine lost 47% of its time to its host, and was replaced afterwards. All its other refusals and delays over 1 s were that machine's. The other four had
a p50 of 35 to 40 ms and a longest delay of 939 ms, so compare run 2 with those.

## Rounds filled the core

The [batch controller](round-pacing.md#one-controller) settles at an interval equal to a round's duration. With four nodes on a core, that is a full core
at any rate. At 1,555 requests/s, partitions ran up to 600 rounds per second, against 100 before the redesign. A failover then has no time to spare.

With the long timers, a round of under 2 KB now waits 10 ms. The median server's idle time rose from about 9% to 23%. A minimum for all rounds was not tried, because
it would add 5 ms to the p50 at high rates, where rounds are efficient.

## A starting spare looked idle

A spare's load is the lowest of ten samples, so that a node's start does not count. In run 2, a spare that had been starting three nodes for 10 s was therefore saturated, while
one that was starting four still had an idle sample, and got a fifth. Its nodes took 26 to 37 s. A spare without a free core now counts as saturated for 11 s after it gets
a node, so during a burst of refills the node count decides.

## Open

- A restart on the slowest machines takes 20 to 27 s, with the core full throughout: 7 to 10 s until the four JVMs log their first line, 3 to 4 s to open their data, 5 to 7 s for the sequencer's handshake,
  and meanwhile 6 s for the order replica to fetch and load 4 MB. C1 takes 27% of the first 14 s, and the rest of the JVM's runtime 16%.
- The wrong guess was that parsing `cluster.toml` matters. It takes 0.2 s of processor time with 27 partitions, and 0.3 s with 270.
- Leaders handed over as slow 81 times in run 2, and 58 times in run 3, whose build never overrides the rules against flapping on one core.
