# One tuning profile

## Problem

Conditions on the core count and the kernel were spread over five modules. One integer, `timerScale`, stood for seven
settings in consensus, the sequencer and the node.

## Choice

`HostInspector` reads the machine and returns a `TuningProfile`. Other modules get named durations and flags.

Two profiles with constant values were the first plan. They do not work for `shared`: the [long timers](one-core-failover.md) that a server with one
core needs start each view with rounds of 30 ms, which would prolong every failover of 12 nodes on 8 cores. So a profile is
a rule, and its values still depend on the nodes per core. A quarter of the simulator's random clusters use the long timers.
The [round interval](round-pacing.md#one-controller) no longer has a factor by machine; the profile only bounds it.

Memory is not part of the profile. It limits the open orders, so it is a reported capacity and not a matter of speed.

## The design at that time

### Tuning profiles

Each node selects a profile at its start, and logs its values at level `DEBUG`. `status` shows the name, and
[`[tuning]`](../docs/reference/configuration.md#clustertoml) overrides it. Set `shared` if other programs need the machine's cores.

| Profile | Machine | Under load |
|---|---|---|
| `dedicated` | At least 8 cores, and two per node | Polling threads spin. On a server each is pinned once its node is warm, and the nodes' other threads avoid those cores |
| `dedicated` | A smaller server with a core per node | Once its node is warm, each polling thread is [pinned](own-core.md#exclusive-cores), and one core in four is for all other threads |
| `shared` | A server with up to two nodes per core, or a single machine with 8 to 11 cores per 12 nodes | Pinned [in pairs](core-pinning.md#pairs) |
| `shared` | Other machines with fewer cores than nodes | Threads spin only with 8 cores, at most two nodes per core, and Linux 6.19 |
| `shared` | A server with more than two nodes per core | [Longer timers](one-core-failover.md) |

One or two cores with a node on each also get [their own JVM options](small-nodes.md). Pinning needs
no CPU quota and, with several hosts, non-loopback addresses. A configured `shared` profile neither pins nor spins.
Start a server's nodes from one `supervise` or `up`: Linux compares thread priorities only within a session or a control group.

- With fewer cores than nodes, background threads of pinned nodes run in Linux's idle class, and leave it while they starve. That takes root or `ulimit -e 20`, which
  the systemd unit sets. Without it, they keep the normal priority, and latency is higher.
- They avoid the core that takes a single-queue disk's interrupts, if three others remain.
- Spinning stops while the hypervisor [withholds CPU time](own-core.md#contended-hosts).

## Details at `5c76bcc3`

The cores suffice on a server with up to two nodes per core, and on a single machine with 8 to 11 cores. They then look
fully used under load. **If other programs need the cores, set `profile = "shared"`,** even if `status` already shows it.

With a core per node, polling threads spin on cores of their own, and all other threads share the rest. On a 4-core server
that is one core, for which the order and risk replicas share another. From 700,000
requests/s on, the order replica keeps that core, and all other threads share the rest without spinning.

With fewer cores, background threads
give way to the pinned ones only with root or `ulimit -e 20`, which the unit sets. Start a server's nodes from one `supervise`
or `up`, because Linux compares thread priorities only within a session or control group.

Under a CPU quota, nodes neither pin nor spin. While a hypervisor withholds over 3% of the used CPU time, they stop
spinning, for 10 s at first and up to 10 minutes if it recurs (`poller_spinning_suspended`).

With more than two nodes per core, a server's nodes wake up once per round, rounds are 1.5 ms per node and core apart (at
most 15 ms), and `long-cycles` lists nothing. From four nodes per core they get only the C1 compiler, which shortens a restart
but lowers the highest rate; `-XX:TieredStopAtLevel=4` in `ORDERPIPE_NODE_OPTIONS` restores C2. From eight, a silent
leader is detected after 120 to 180 ms instead of 60, and a silent or lagging node is ejected after 1 to 1.2 s.

### Warm-up

After its start, an idle node compiles its code by sending requests through a private pipeline, which adds nothing to
the log. That takes 10 to 20 s and up to 400 MB, and the node serves meanwhile. It skips this under load, with less than
900 MiB per node, on one core, and with more than two nodes per core. The first `up` also preallocates the logs if
17 GiB are free.
