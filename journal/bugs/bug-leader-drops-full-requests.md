# A leader that received no full request datagram kept its view

Found by an independent tester (a model), with an MTU of 1400 on the switch port of the leader's machine. After one burst, a gateway refused all requests for 12 s.

**Cause.** The gateway repeated the same full datagram, also through both relays, and every later request waited behind it. The leader had nothing to commit, so the
[earlier fix](bug-undeliverable-log.md) never applied.

**Fix.** If retransmissions leave the same gap for 100 ms, `RequestSender` uses datagrams of at most 1,200 bytes for 5 s. The leader then has the requests. If it
cannot send their entries either, it gives up its view as before.

A handover on the gateway's report was rejected: the small MTU may be the gateway's own, and no leader would then stay.

**Cost.** While the fault lasts, a delay of 100 ms every 5 s. A leader that is that slow to close a gap gets more datagrams, up to 8 times as many with jumbo frames.

**Below 1,200 bytes.** In the simulator, limits of 400 to 548 bytes still stalled the gateway, whereas those of 350 or less did not. So after 150 ms it
uses payloads of 240 bytes. It does so only while its round trip is under 25 ms, because an overloaded leader also reports one gap for that long. With 350 and 200 ms, and without a restart
of the backoff, the failover took over 1 s.

**Test.** `SmallMtuTest`. Without the fix, none of 200 requests was decided within 1 s.

**Relays.** A follower that relayed the shortened messages joined them into full datagrams again. The test passed only because its gateway happened to return to the
leader in time; with two log writes in flight it decided 64 of 200. A relay now sends each message in a packet of its own.
