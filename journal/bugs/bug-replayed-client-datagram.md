# A replayed status request was answered

Found by an independent tester (a model). After 16 further status queries, a machine without a key replayed a captured one and got
all metrics. A restarted node did the same, and a copied session opening diverted that session's replies.

**Cause.** A node took each unknown boot ID as a new client, and answered at a source address that no tag covers.

**Fix.** A node answers a datagram from an unproven address only with a challenge, which names that address, the node's
boot and a serial. The client returns it under its own key. Both carry the datagram's messages if they fit, so nothing
has to be retransmitted. A proof is void once the node has evicted any later one's client.

| Option that was rejected | Counterexample |
|---|---|
| Remember more boot IDs | `monitor` fills any table, and a restart empties it |
| A start time in the boot ID | One operator machine with a clock in the future locks out the others |
| Drop the first datagram, and let the protocol repeat it | With many gateways, a lost NAK costs 240 ms |

The first attempt sent the challenge under the key of the gateway range that had last used the address, so a single
gateway there could not read it. An existing test found that.

**Cost.** Wire format 4, and one round trip at a client's first contact with each boot of a node. Someone who can relay
datagrams in both directions can still pose as a NAT.

**Test.** `AddressChallengesTest`.
