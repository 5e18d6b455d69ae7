# A saturated machine does not rejoin

**Found by** a review of the journal and the code (a model). It is fixed for every load that the machine sustains as a member.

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
can [`replace`](../../docs/operating/replacement.md) the machine.

## What such a machine sustains as a member

The test's machine is ejected for lag within 1 s at 400 us per datagram, without any restart. As a member it sustains 40 us, and not 50. At 20 to 40 us it rejoins within 0.5 s and stays.
That suggested that a rejoin ends at every load that the machine sustains. **It did not.** The leader [no longer spaces its rounds](../rejoin-at-peak.md).

## A backlog that never shrank

A cold JVM is slow only at first. When the simulated machine needed 400 us per datagram for 2 s, and then the 40 us that it sustains, its sequencer was still ejected 15 s later.
An ejected sequencer got everything that a member gets: an entry and two statuses per round, 12,200 of the machine's 24,600 datagrams per second. While it was behind, its order replica
also subscribed to another sequencer, which added 3,600. So the machine stayed at over 100%, and the backlog in its socket never shrank.

`Broadcaster` now gives a peer that is over 256 entries behind the commit one packet every 4 ms, with all new entries and the last status. Each figure is one simulated run at 5,000 requests/s:

| | Before | After |
|---|--:|--:|
| Datagrams per second to the sequencer that is behind | 12,200 | 850 |
| To and from its machine, while all four nodes recover | 16,800 | 5,800 |
| Readmitted after 2 s at 400 us | Not in 15 s | Within the next second |
| After 8 s at 400 us, and then 45 us | Not tried | Within 5 s |

The rule uses the lag and not the ejection, so a member that falls behind gets cheaper before it is ejected. A first version also deferred statuses in a view change, which changed the outcome
of `laggingLeaderYieldsOnceBothPeersAreAvailable`. Now the other peer must be active in the view.

**Tests.** The expected failure `saturatedMachineRejoins` asked that a machine be readmitted at 400 us for good, which `saturatedMachineCannotStayAMemberEither` rules out.
`saturatedMachineRejoinsOnceItSustainsTheLoad` replaces it, with the same load, seed, timeout and 400 us, which end after 2 or 8 s. It also demands no refusal and no delay above 10 ms.

## A permanent saturation

Those cases let the saturation end, so none covered the limit itself. A sweep did, with a power loss of 5 s, and equal results for intact and empty disks:

| Cost per datagram, us | 30 to 50 | 60 to 100 | 150, 200 |
|---|---|---|---|
| As a member | Stays for 10 s | Is ejected within 1.2 s | Is ejected |
| After a restart | Readmitted within 0.5 s | Within 1 s | Not in 15 s |

So a rejoin ends at twice the highest cost that a member sustains, and the product needed no change. `rejoinEndsAtAPermanentCostThatEjectsAMember` measures the ejecting cost, and demands a rejoin at it.
Its first two versions restarted the machine that had just been ejected, and failed: at a cost that it cannot sustain, its nodes were readmitted and ejected in turn, and never all four at once.
The promise does not cover that, so the restart now has a new cluster. The independent tester has read the case.
