# Fault runs of earlier builds

All predate the per-machine chains and the handover by a slow leader. [The manual](../docs/reference/faults.md) explains the columns.

## 32 cores

Commit `7f2ed1c`, spread over three VMs on hosts with other tenants. All 34 scenarios passed their checks, in all 48 runs.
The 14 runs with more than 3 s of steal time were repeated, and the table has each scenario's last run.

| Scenario | Worst second's p99 (ms) | Longest delay (ms) | Refused | Reaction | Ejected |
|---|--:|--:|--:|---|---|
| `no-fault` | 1.6 | 2.3 | 0 |  | none |
| `replicas-killed` | 3.4 | 6.6 | 0 | rejoin 2.43 s | order-3, risk-2, reply-2 |
| `replicas-paused` | 4.4 | 9.0 | 0 | rejoin 2.45 s | order-1, risk-2, reply-2 |
| `leader-killed` | 47.1 | 55.7 | 0 | rejoin 3.58 s, view changes: 1 | sequencer-2 |
| `leader-paused` | 95.1 | 104.1 | 0 | view changes: 1 | sequencer-2 |
| `leader-isolated` | 84.2 | 92.7 | 0 | view changes: 1 | sequencer-2 |
| `leader-disk-stalled` | 11.3 | 20.0 | 0 | view changes: 1 | sequencer-2 for lag |
| `partial-delivery` | - | 5582.8 | 2236523 | rejoin 3.61 s, view changes: 4 | sequencer-2 |
| `loss-into-leader` | 11.1 | 20.3 | 0 | ejection 0.28 s, readmission 1.37 s, view changes: 1 | sequencer-2 for inbound_loss |
| `loss-into-sequencer` | 2.5 | 6.8 | 0 | ejection 0.24 s, readmission 1.37 s | sequencer-1 for inbound_loss |
| `loss-into-order` | 3.0 | 5.7 | 0 | ejection 0.34 s, readmission 1.31 s | order-2 for inbound_loss |
| `loss-into-risk` | 4.6 | 12.5 | 0 | ejection 0.27 s, readmission 1.55 s | risk-1 for inbound_loss |
| `loss-into-reply` | 3.3 | 6.8 | 0 | ejection 0.24 s, readmission 1.48 s | reply-2 for inbound_loss |
| `loss-from-leader` | 12.2 | 17.4 | 0 | ejection 0.13 s, readmission 1.46 s, view changes: 1 | sequencer-2 for outbound_loss |
| `loss-from-sequencer` | 2.4 | 9.4 | 0 | ejection 0.22 s, readmission 1.21 s | sequencer-1 for outbound_loss |
| `loss-from-order` | 5.0 | 11.1 | 0 | ejection 0.34 s, readmission 1.39 s | order-3 for outbound_loss |
| `loss-from-risk` | 2.4 | 5.7 | 0 | ejection 0.20 s, readmission 1.47 s | risk-2 for outbound_loss |
| `loss-from-reply` | 1.9 | 5.6 | 0 | ejection 0.37 s, readmission 1.73 s | reply-2 for outbound_loss |
| `rejoin` | 8.2 | 14.6 | 0 | rejoin 3.04 s | risk-2 |
| `majority-lost-sequencer` | - | 5926.9 | 2328152 | refusal 0.50 s, resumption 2.26 s, rejoin 2.69 s, view changes: 2 | none |
| `majority-lost-order` | - | 6508.5 | 2526018 | refusal 0.48 s, resumption 2.90 s, rejoin 2.47 s, rewinds: 1 | order-2, order-3 |
| `majority-lost-risk` | - | 7610.4 | 2914615 | refusal 0.50 s, resumption 3.22 s, rejoin 2.32 s | risk-1, risk-2 |
| `majority-lost-reply` | - | 4849.7 | 1867621 | refusal 0.50 s, resumption 1.23 s, rejoin 1.46 s | reply-1, reply-3 |
| `power-loss-one` | 81.4 | 93.4 | 0 | rejoin 3.72 s, view changes: 1 | sequencer-2, order-2, risk-2, reply-2 |
| `power-loss-all` | - | 8732.7 | 3454243 | resumption 5.64 s, view changes: 1, rewinds: 1 | none |
| `disk-old` | 47.8 | 56.5 | 0 | rejoin 4.35 s | sequencer-1, order-1, risk-1, reply-1, each twice |
| `disk-empty` | 32.2 | 41.6 | 0 | rejoin 3.83 s | sequencer-3, order-3, risk-3, reply-3 |
| `disk-corrupt` | 44.1 | 55.5 | 0 | rejoin 3.55 s, view changes: 1 | sequencer-2, order-2, risk-2, reply-2 |
| `disk-full-one` | 8.1 | 16.6 | 0 | rejoin 1.88 s, view changes: 1 | sequencer-2 for lag |
| `disk-full-two` | - | 7.5 | 209209 | rejoin 0.53 s | none |
| `wrong-decision-order` | 8.9 | 18.2 | 0 | ejection 0.05 s, rejoin 2.18 s | order-1 for digest_mismatch |
| `wrong-decision-risk` | 29.5 | 39.3 | 0 | ejection 0.04 s, rejoin 1.94 s | risk-1 for digest_mismatch |
| `wrong-decision-reply` | 2.7 | 9.2 | 0 | ejection 0.05 s, rejoin 1.56 s | reply-3 for digest_mismatch |
| `gateway-twice` | 1.8 | 2.5 | 0 |  | none |

`partial-delivery` stops all three sequencers to compare their stamps, which causes its delay and refusals.
In `power-loss-one`, `disk-corrupt` and `disk-full-one`, the randomly selected sequencer was the leader.

Steal time can cause refusals. With 72 s of it, summed over the cores, `rejoin` refused 173,794 requests and delayed
others by up to 1.1 s. In the 14 runs, the longest rejoin took 5.2 s and the longest resumption 6.5 s.

## 8 cores

Commit `b09c7fc`. All 34 scenarios passed their checks, in one run each. The rows alternate between two VMs. That of the
first row was slower, with up to 16 s of steal time in a run.

| Scenario | Worst second's p99 (ms) | Longest delay (ms) | Refused | Reaction | Ejected |
|---|--:|--:|--:|---|---|
| `no-fault` | 16.9 | 21.4 | 0 |  | none |
| `replicas-killed` | 31.9 | 41.4 | 0 | rejoin 7.14 s | order-2, risk-3, reply-2 |
| `replicas-paused` | 112.2 | 138.8 | 0 | rejoin 5.50 s | order-2, risk-3, reply-2 |
| `leader-killed` | 45.2 | 59.0 | 0 | rejoin 6.68 s, view changes: 1 | sequencer-2 |
| `leader-paused` | 145.0 | 154.6 | 0 | view changes: 1 | sequencer-2 |
| `leader-isolated` | 117.3 | 128.9 | 0 | view changes: 1 | sequencer-2 |
| `leader-disk-stalled` | 53.5 | 72.0 | 0 | view changes: 1 | sequencer-3 for lag |
| `partial-delivery` | - | 7286.8 | 2924290 | rejoin 4.75 s, view changes: 3 | sequencer-2 |
| `loss-into-leader` | 68.9 | 77.6 | 0 | ejection 0.47 s, readmission 1.42 s, view changes: 1 | sequencer-2 for inbound_loss |
| `loss-into-sequencer` | 15.3 | 22.8 | 0 | ejection 0.33 s, readmission 1.72 s | sequencer-3 for inbound_loss |
| `loss-into-order` | 46.8 | 57.6 | 0 | ejection 0.34 s, readmission 2.08 s | order-3 for inbound_loss |
| `loss-into-risk` | 23.7 | 28.2 | 0 | ejection 0.35 s, readmission 1.85 s | risk-1 for inbound_loss |
| `loss-into-reply` | 62.4 | 75.5 | 0 | ejection 0.40 s, readmission 2.41 s | reply-2 for inbound_loss |
| `loss-from-leader` | 25.8 | 39.7 | 0 | ejection 0.23 s, readmission 1.41 s, view changes: 1 | sequencer-2 for outbound_loss |
| `loss-from-sequencer` | 53.9 | 62.8 | 0 | ejection 0.52 s, readmission 1.55 s | sequencer-1 for outbound_loss |
| `loss-from-order` | 16.1 | 25.4 | 0 | ejection 0.27 s, readmission 1.58 s | order-1 for outbound_loss |
| `loss-from-risk` | 56.7 | 63.1 | 0 | ejection 0.47 s, readmission 2.46 s | risk-1 for outbound_loss |
| `loss-from-reply` | 12.7 | 18.1 | 0 | ejection 0.26 s, readmission 1.43 s | reply-3 for outbound_loss |
| `rejoin` | 79.0 | 91.5 | 0 | rejoin 7.42 s | risk-1 |
| `majority-lost-sequencer` | - | 5873.7 | 2312184 | refusal 0.48 s, resumption 2.38 s, rejoin 5.34 s, view changes: 3 | none |
| `majority-lost-order` | - | 9650.2 | 3790672 | refusal 0.47 s, resumption 6.02 s, rejoin 9.24 s, rewinds: 1 | order-2, order-3 |
| `majority-lost-risk` | - | 5423.1 | 2118268 | refusal 0.50 s, resumption 1.88 s, rejoin 3.41 s | risk-1, risk-2 |
| `majority-lost-reply` | - | 5275.6 | 2022267 | refusal 0.45 s, resumption 1.68 s, rejoin 3.78 s | reply-1, reply-3 |
| `power-loss-one` | 95.9 | 108.8 | 0 | rejoin 9.17 s | sequencer-3, order-3, risk-3, reply-3 |
| `power-loss-all` | - | 18006.0 | 7167418 | resumption 14.63 s, view changes: 1, rewinds: 1 | none |
| `disk-old` | 121.3 | 138.8 | 0 | rejoin 10.11 s, view changes: 1 | sequencer-2, order-2, risk-2, reply-2, each twice |
| `disk-empty` | 158.0 | 172.4 | 0 | rejoin 11.08 s, view changes: 1 | sequencer-2, order-2, risk-2, reply-2 |
| `disk-corrupt` | 95.8 | 102.8 | 0 | rejoin 10.96 s, view changes: 1 | sequencer-2, order-2, risk-2, reply-2 |
| `disk-full-one` | 37.1 | 47.7 | 0 | rejoin 2.83 s | sequencer-3 for lag |
| `disk-full-two` | - | 42.2 | 218269 | rejoin 1.94 s | none |
| `wrong-decision-order` | 68.3 | 74.7 | 0 | ejection 0.13 s, rejoin 3.19 s | order-3 for digest_mismatch |
| `wrong-decision-risk` | 69.6 | 83.8 | 0 | ejection 0.06 s, rejoin 2.67 s | risk-3 for digest_mismatch |
| `wrong-decision-reply` | 21.6 | 31.1 | 0 | ejection 0.06 s, rejoin 1.72 s | reply-3 for digest_mismatch |
| `gateway-twice` | 17.8 | 22.5 | 0 |  | none |

## Separate machines

Commit `3787556` on three 8-core machines and a gateway machine, with tunnels of MTU 1,500. One run of `bench` sent
300,000 requests/s for 130 s, close to what that network carries, and all 42,000,000 answers matched. Machine C
lost packets by itself in the first minute, and its nodes were ejected repeatedly.

| Fault | Longest delay (ms) | Refused | Reaction |
|---|--:|--:|---|
| 1% loss from B, the leader, while nodes of C were ejected | Over 500 | 30,662 | The leader changed after about 3.5 s |
| C paused for 3 s | 122 | 0 | All readmitted after 22 s |
| C cannot send for 4 s | 55 | 0 | All readmitted within 1 s |
| Power loss on C | 93 | 0 | All readmitted after 17 s |

The first row predates [the handover by a lossy leader](failure-detection.md#ejection). In the simulator the view passes to the
clean machine in under 1 s; that has not been measured on separate machines.
[The independent check](independent-check.md) covers more faults, at 75,000 requests/s.

## A slow network

    sudo benchmarks/run-slow-rejoin 400

Three network namespaces on one 8-core VM, each limited to 400 Mbit/s with an MTU of 1,500, carry
75,000 requests/s after 8,000,000 earlier ones. In one run nothing was refused, and the longest delay was 221 ms.

| One machine | All 12 nodes active after |
|---|--:|
| Is paused for 5 s | 4.9 s |
| Is killed, and restarted after 5 s | 15.2 s |
| Returns empty | 19.6 s |

## 100 machines

The machines and the load were those of [the later runs](fleet-failover.md#failures-on-one-core-machines), for 195 s.

| Measured second | Fault |
|--:|---|
| 0 | 15 machines lose 1% of the packets that they send |
| 12 | Domain 1 falls silent, loses power and restarts |
| From 30 | Each machine of domain 2 does the same, once its partition has readmitted the previous one |
| 38 to 180 | All machines lose 1% of their packets, the gateways too |
| From 66 | Domain 3 fails like domain 2. 14 machines restart, 7 return after their slots have moved, and 6 are destroyed |
| 154 | Domain 1 fails again, whether or not all refills have ended |

These are the only two runs of `ee9b044`. The second is the easier set-up.
[Four runs of earlier builds](one-core-failover.md#four-runs-on-100-machines) precede them.

| Result | 13 spares | 21 spares |
|---|--:|--:|
| Machine failures | 108 | 108 |
| Of those, within 1 s of a readmission | 30 | 22 |
| Answers checked, with the warm-up | 9,030,000 | 9,030,000 |
| Refused | 0 | 0 |
| Longest delay, ms | 856 | 569 |
| p50, p99, p99.9, ms | 21, 97, 186 | 20, 96, 190 |
| Positions for which `status` sampled two or more digests, all equal | 21,261 | 21,380 |
| Lost slots refilled | 52 of 52 | 52 of 52 |
| From a slot's move to its readmission, s | 2 to 20 | 2 to 11 |
| Nodes per spare | 4 | 2 or 3 |
| Old occupants that exited when they ran again | 28 of 28 | 28 of 28 |
| `status` on a machine that also sent load, s | 0.9 to 2.5 | 0.9 to 2.4 |

## Saturated spares

An earlier build refused
**50,238 requests** and delayed others by 12 s, with that schedule and 13 spares on other VMs. One spare held five nodes
and was saturated. Three of them had not caught up 35 to 46 s after their slots moved, so the last fault left their
partitions without a majority. A fourth partition depended on its sequencer there, and stalled too.

At this load, provide a spare for every four nodes that can be lost, and set `max_nodes_per_spare` to 4.
The runs had the default of 8.

## Simulated one-core machines

In the [simulator](../docs/internals/testing.md), all seeds of `scripts/simulate 1 2000 --small-machines --counts` kept the bound.
That run predates the last fixes; its first 1,000 seeds also passed on `b09c7fc`.

| Longest delay, ms | Under 200 | 200 to 399 | 400 to 599 | 600 to 799 | More |
|---|--:|--:|--:|--:|--:|
| Seeds | 775 | 1,141 | 80 | 4 | 0 |

## 1,000 machines

270 partitions, which are 3,240 nodes, ran on 810 VMs with one core and 4 GiB in 30 failure domains. There were
89 such spares with a refill delay of 40 s, 100 gateway machines with two cores and one gateway each, and an
operator's machine. The network was the same as above, and the build was `a411c7c` with
[two small changes](one-core-failover.md#1000-machines). Both runs offered 420,000 requests/s over 6,000,000
accounts to the same cluster. No partition lost more than one machine at a time.

| | Run 1, 270 s | Run 2, 90 s |
|---|---|---|
| Machines destroyed | 27 | 27 |
| Power loss, restarted at once | 27 | 54 |
| Power loss, restarted after their slots had moved | 27; all 108 old nodes exited | |
| 1% packet loss | 54 machines for about 3 minutes, and all for the last 50 s of those | All, for about the last 50 s |
| Gateways whose check passed | **99 of 100** | 100 of 100 |
| Answers checked, with the warm-up | 137,214,000 | 39,900,000 |
| Decided per second, in the worst 30 s | 415,711, by those 99 | 419,813 |
| Refused | 7,703 (0.007%) | 6,138 (0.016%) |
| p50, p99, p99.9 | 24, 92, 595 ms | 24, 105, 772 ms |
| Worst second's p99 | 710 ms | 1,351 ms |
| Lost slots refilled | 216 of 216, active within about 105 s of the fault | 108 of 108, caught up within about 90 s |

- In run 1, one gateway waited 60 s for a decision and could not complete its check, so its requests are not in the
  table. Afterwards its machine could not reach half of the servers, not even by TCP. Run 2 used another machine.
- **The limit of 1 s for a failover was not kept on these machines.** Single requests took at least 4.1 s, and a
  gateway refuses requests for a partition that is silent for 1 s. That build lacked the
  [fixes](one-core-failover.md#delays-of-seconds-on-one-core) of the runs above, which have not run at this size.
- The replicas' digests, sampled through `status`, agreed at all 428,649 positions that two or more reported.
  Every node of the final cluster took part.
- `status` took 1.5 to 4.5 s on the operator's machine. It took up to 12 s while that machine also sent load.

## The manual's figures at `5c76bcc3`

### Faults of one machine

    export FAULT_SECONDS=2 RECOVERY_SECONDS=2 WARMUP_SECONDS=3    # as root
    RESTART_SECONDS=0 benchmarks/run-leader-faults 3 4 'flap delay20 disk hog jitter pause kill'
    RESTART_SECONDS=9 benchmarks/run-leader-faults 3 4 'none follower-pause-machine pause-replicas follower-kill-machine pause-machine kill-machine'

Each cell lists two runs on three [emulated 4-core servers](../docs/reference/performance.md) at 400,000 requests/s. Other work kept the host's remaining cores busy. In the first run
it also shared the disk, and the second had its data on tmpfs. No request was refused. Bold figures miss their target.

| Fault of the leader | New view after, ms | Longest delay, ms | Target |
|---|---|---|---|
| Killed | 20, 20 | 22, 26 | 30 ms |
| Paused | 20, 19 | 27, **33** | 30 ms |
| Its machine is killed | 19, 27 | 27, **78** | 30 ms |
| Its machine is paused | 21, 58 | **37**, **281** | 30 ms |
| Its packets leave 20 ms late | 230, 182 | 206, 32 | A new view in 2 s |
| Its packets leave 0 to 60 ms late | 271, 288 | 129, 138 | The same |
| 16 busy processes on its cores | 203, 243 | 45, 29 | The same |
| A slow disk | 790 | 80 | The same |
| Its link to the gateways flaps | None | 58, 56 | They stay on a working path |

The times to a new view include the start of the fault's command.

| Worst second's p99, ms; the target is 3 | During the fault | While the nodes return |
|---|---|---|
| No fault | 3.3, 26 | 5.8, 24 |
| A follower's machine is killed | 18, 6.7 | 21, 34 |
| A follower's machine is paused | 9.1, 42 | 152, 13 |
| One replica of each stage is paused, on three machines | 6.0, 12 | 12, 24 |

On separate 4-core VMs that this rate nearly saturates, a second's p99 is 11 to 20 ms. There, two runs gave longest
delays of 54 and 49 ms for a killed leader, and 59 and 81 ms for a paused one. **One of those runs refused 9,329
requests without a fault.** The [journal](slow-leader.md) has all runs.

### Overload

    OVERLOAD_RATE=5400000 benchmarks/run-overload 3 4 'all one'

| Load | Result | Target |
|---|---|---|
| 20 gateways offer four to five times the capacity for 10 s; three runs | 940,000 to 1,320,000/s decided; their p99 is 118, 117 and 221 ms; the last run had two view changes | 50 ms |
| One gateway offers all that its thread can generate | The others' p99 is 10.5, 16.3 and 12.3 ms, without a refusal | 5 ms |
