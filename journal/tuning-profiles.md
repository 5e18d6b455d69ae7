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
