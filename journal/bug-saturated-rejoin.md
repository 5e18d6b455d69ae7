# A saturated machine does not rejoin

**Found by** a review of the journal and the code (a model). It is open.

**How it shows.** In the simulator, a restarted machine that needs 400 us per datagram stays ejected. 200 us is marginal: one of
two builds rejoined.

**Attempt.** A prototype spaced all rounds while an ejected node responded. Each cell is one simulated run.

| Spacing | 200 us per datagram | 400 us |
|---|---|---|
| 3 ms, as today | Not in 15 s | Not in 15 s |
| 10 ms | 0.6 s | Not in 15 s |
| 25 ms | 0.7 s | Not in 15 s |

That only moves the limit. It also lets one slow machine delay every request beyond the 3 ms that a rejoin may add, so it
was discarded.

**No complete fix exists.** Larger rounds can only lower the cost per datagram, which the test models. A machine that applies fewer requests per second than arrive catches up only if the others
refuse some. But they are a majority with spare capacity, and so must refuse none. The cluster keeps that promise, and an operator
can [`replace`](../docs/replacement.md) the machine.

**Test.** `SaturatedRejoinTest.saturatedMachineRejoins` is expected to fail.

## What such a machine sustains as a member

The test's machine is ejected for lag within 1 s at 400 us per datagram, without any restart. As a member it sustains 40 us, and not 50. At 20 to 40 us it rejoins within 0.5 s and stays.
So the rejoin ends at every load that the machine sustains, and the expected failure asks for ten times that. Two further tests state both facts. The original cases are unchanged.
The leader [no longer spaces its rounds](rejoin-at-peak.md).
