# The strict schedule on 100 machines

The per-machine chains, the audit record and the single batch controller had never run on one-core VMs.
[The last section](#failures-on-one-core-machines) has the set-up.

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

## Set-up, and the result of run 3

### Failures on one-core machines

27 partitions, which are 324 nodes, ran on 81 VMs with one core and 4 GiB in three failure domains, with 13 such spares.
Five 6-core machines ran 100 gateways, and another ran `status`. The VMs' speeds differ by a factor of two, and they lost up to 19% of a run's time to
their hosts. The network is tunnelled through the VMs' own cores, with an MTU of 9,000.

```sh
orderpipe init DIR --test --host-file HOSTS --partitions 27 --gateways 100 --accounts 600000 \
  --datagram-bytes 8972 --refill-delay 40
orderpipe supervise DIR HOST    # on each server, after `format`, and on each spare
orderpipe bench DIR --rate 42000 --share K/5 --start-at TIME --report FILE --warmup 20 --seconds 160 \
  --threads 3 --separate-sockets
```

| Measured second | Fault |
|--:|---|
| 0 | Domain 2 loses 1% of the packets that it sends |
| 12 | Domain 1 falls silent, loses power and restarts |
| From 23 | All machines lose 1% of their packets, the gateways too |
| 23 to 37 | Each machine of domain 2 falls silent as soon as its partition has readmitted the previous one. At second 36 all lose power, whether or not that has happened, and restart |
| 47 to 71 | Domain 3 fails in the same way. 14 machines restart, 7 return after their slots have moved, and 6 are destroyed |
| 124 | Domain 1 fails again, whether or not all refills have ended |

Silence is a stop of the processes. A power loss drops unsynced writes and shared memory; the JDK stays in the page cache.
This is the last of three runs, each of which had a fix that the one before lacked.

| Result | |
|---|--:|
| Machine failures | 108 |
| Of those, within 1 s of a readmission | At least 45 |
| Answers checked, with the warm-up | 7,560,000 |
| While each group had a majority: refused; longest delay | 0; 739 ms |
| Failures that came before the previous machine's nodes had caught up | 4 |
| **Their refusals; longest delay** | **12,574; 4.5 s** |
| p50, p99, with refusals as late | 23, 164 ms |
| The same in the median second before the first failure | 17, 79 ms |
| From a restart to the readmission of all four nodes: least, median, most | 8, 14, 27 s |
| Lost slots refilled | 52 of 52, four on each spare |
| From a slot's move to its readmission | 1 to 26 s |
| Old occupants that exited when they ran again | 28 of 28 |
| Positions for which `status` sampled two or more digests, all equal | 31,706 |

A bare relay with the same hops and synchronous writes had a p50 of 5 to 7 ms and a p99 of 8 to 35 ms, on the machines of five partitions.
It had the same rate, but only 20 gateways, no loss and no confirmation.
