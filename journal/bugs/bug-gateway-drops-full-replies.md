# A gateway that received no full datagram never got its replies

**Found by** a review of the journal and the code (a model), and reproduced in the simulator.

**Symptom.** With a small MTU on the gateway's own port, a burst was executed but not answered, and all later requests
waited behind it.

**Cause.** [Requests](bug-leader-drops-full-requests.md) fall back to small datagrams, but each NAK made the reply replicas
repeat the same full one.

**Fix.** If a client asks for the same resent reply for 100 ms, a replica sends it datagrams of at most 1,200 bytes for 5 s.

**Second fix.** An independent tester (a model) showed that the probes and statuses of 20 sessions that share a connection
still filled a datagram, so that `replay` refused rows. A shared connection now packs its control messages into at most 1,200
bytes, which costs more datagrams. `SharedConnectionMtuTest` shows it.

**Not chosen.** Small datagrams for every resend. All full first transmissions would still be lost, and NAKs are rate-limited.

**Cost.** While the fault lasts, a further delay of at least 100 ms every 5 s.

**Test.** `SmallMtuTest.decidesABurstAlthoughTheGatewayReceivesNoFullDatagram`.
