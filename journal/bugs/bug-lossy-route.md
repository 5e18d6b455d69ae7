# A gateway kept a route that lost its requests

Found by an independent tester (a model). With 50% loss towards the leader, requests were refused although both relays were
free of loss. A review (a model) added a path that drops only full datagrams.

**Cause.** Any answered probe confirmed the route.

**Fix.** If the leader keeps reporting gaps for 200 ms, and the oldest request is that late, the gateway takes the next
sequencer as its relay and logs that. A stall alone was rejected as the signal, because a slow cluster would then move
all gateways to relays.

**Cost.** A relay adds one hop, and is kept for at least 10 s.

**Test.** `GatewayDeliveryTest.leavesARouteThatPassesOnlyShortDatagrams`.
