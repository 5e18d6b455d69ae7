# A gateway behind NAT, or with a new address, got no replies

Found by an independent tester (a model), in a container with a bridge network and after a change of address. The requests were
applied, and all ended as `unknown`.

**Cause.** Reply replicas sent only to the address that a sequencer had seen when the session opened.

**Fix.** They now send to the source of the session's latest NAK. That alone would let a copied NAK divert the replies,
so a client first [proves its address](bug-replayed-client-datagram.md). Opening a new session was rejected: it makes
every request in flight unknown, and does not help behind NAT.

**Cost.** The first reply on a new path waits for a NAK, at least 5 ms.

**Test.** `ReplyStateMachineTest.repliesFollowTheAddressOfTheSessionsNak`.
