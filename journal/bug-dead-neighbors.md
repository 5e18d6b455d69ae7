# Dead addresses in a subnet blocked the sends to live nodes

Found by a review of the journal and the code (a model). [An experiment](platform-assumptions.md#the-arp-queue) had shown it for three
dead addresses and the default `wmem_max`, and only a warning had followed.

**Cause.** A datagram that waits for an ARP response counts against its socket's send buffer, and a node has one socket.

**Fix.** When that buffer is full, the datagram goes through a spare socket for its target (`SpareSockets`), so a dead target fills only
its own. A spare has the same local port, because peers and NATs know an endpoint by its address. It is connected, so that it takes no datagrams
from the main socket. A connected `DatagramChannel` can send only to its peer, so the portable implementation also receives from its spares.

| Rejected option | Why |
|---|---|
| `SO_SNDBUFFORCE` | It needs a capability, and enough dead gateways fill 4 MiB too |
| Send little to a silent peer | Some links carry data in one direction only |

Wrong guess: clearing `SO_REUSEPORT` on the main socket would keep the port exclusive. While a spare exists, a process of the same user that
sets this option can bind the port. A second node does not set it, and still fails.

**Cost.** Nothing until a send fails. Then two more system calls per send, and up to 256 file descriptors. A datagram that arrives while a spare is
opened or closed can be lost.

**Test.** `DeadNeighborTest`, in a network namespace. It is skipped where none can be created.
