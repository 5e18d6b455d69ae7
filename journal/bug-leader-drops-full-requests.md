# A leader that received no full request datagram kept its view

Found by an independent tester (a model), with an MTU of 1400 on the switch port of the leader's machine. After one burst, a gateway refused all requests for 12 s.

**Cause.** The gateway repeated the same full datagram, also through both relays, and every later request waited behind it. The leader had nothing to commit, so the
[earlier fix](bug-undeliverable-log.md) never applied.

**Fix.** If retransmissions leave the same gap for 100 ms, `RequestSender` uses datagrams of at most 1,200 bytes for 5 s. The leader then has the requests. If it
cannot send their entries either, it gives up its view as before.

A handover on the gateway's report was rejected: the small MTU may be the gateway's own, and no leader would then stay.

**Cost.** While the fault lasts, a delay of 100 ms every 5 s. A leader that is that slow to close a gap gets more datagrams, up to 8 times as many with jumbo frames.
A path that does not pass 1,200 bytes is still left only through a relay or an ejection.

**Test.** `SmallMtuTest`. Without the fix, none of 200 requests was decided within 1 s.
