# Dead addresses in a subnet blocked the sends to live nodes

Found by a review of the journal and the code (a model). [An experiment](../platform-assumptions.md#the-arp-queue) had shown it for three
dead addresses and the default `wmem_max`, and only a warning had followed.

**Cause.** A datagram that waits for an ARP response counts against its socket's send buffer, and a node has one socket.

**Fix.** When that buffer is full, the datagram goes through a spare socket that has room (`SpareSockets`). A spare has the same local port, because peers and NATs
know an endpoint by its address. The kernel then distributes the senders over all sockets, so the node receives from each.

The first version connected a spare to each target, and closed it after 10 s. An independent tester (a model) found up to 41 KB unread in one: the datagrams that had arrived
between its bind and its connect. `DatagramChannel.connect` discards those, so draining them was no option.

| Rejected option | Why |
|---|---|
| `SO_SNDBUFFORCE` | It needs a capability, and enough dead gateways fill 4 MiB too |
| Send little to a silent peer | Some links carry data in one direction only |

Wrong guess: clearing `SO_REUSEPORT` on the main socket would keep the port exclusive. While a spare exists, a process of the same user that
sets this option can bind the port. A second node does not set it, and still fails.

**Cost.** Nothing until a send fails. Then three more system calls per failed send, and up to 256 file descriptors, which are polled until the process ends.

**Test.** `DeadNeighborTest`, in a network namespace. It is skipped where none can be created.
