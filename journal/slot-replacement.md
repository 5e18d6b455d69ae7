# Slot replacement

## Problem

A dead machine left each of its groups one failure from an outage until it was repaired. Addresses came only from
`cluster.toml`, which a fleet cannot edit on 1,000 machines and 200 gateways for each failure. The design
had to add no traffic while nothing moves, and no component that sees all partitions.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Changing a sequencer | The slots and the quorum stay. The new occupant recovers like an empty disk | Joint consensus, or a learner that catches up first: four members in every part of the log protocol. It would avoid the seconds with two members during a planned move |
| Spreading addresses | The envelope carries the table version; a difference triggers an exchange | The table in heartbeats: up to 277 bytes in each, and they do not reach a fenced node. Records that the stages apply: a replica may need the address to get the record |
| Format of the exchange | Its own datagram, without slot or counter | The transport's streams: a datagram to an old occupant takes a counter of that slot, which the new occupant counts as loss |
| Ports on a shared spare | One per slot of the cluster, derived | Allocation by the supervisor: more durable state. Addresses listed per partition: a fixed share, however failures fall |
| Selecting a spare | The lowest node count, reserved by compare-and-set | A hash: ignores dead and full spares. The lowest count without a reservation: simultaneous refills all take one spare |
| Moving the leader | It abdicates, and its successor logs the move | Logging its own removal: the partition waits for a failure detector |
| A slot returns to a machine | Files are named by generation | Reusing the directory: the old disk and its proof would still match |

A node adopts a table only after writing it, and a replaced sequencer stops only when a peer tells it. If it stopped on
its own commit and both peers then lost power, they would wait for it for ever.

## Planted bugs

| Bug | Seeds that fail | Checker |
|---|---|---|
| No fencing: the next three together | 20 of 20 forgotten-fence seeds | `LogChecker`: a committed entry changes |
| A recovering sequencer accepts the answer of a peer with a newer table | 20 of 20 forgotten-fence seeds; 0 of 400 mixed ones before that scenario was corrected | `LogChecker` |
| A replaced node does not stop | 112 of 400 | `ProgressChecker` |
| Its datagrams are not dropped | **0** of 400, and 0 of 20 forgotten-fence seeds | None. Peers send only to the new address, and incarnations exclude its votes |
| A sequencer moves although a peer is not caught up | 2 of 300 replacement seeds | `ProgressChecker` |
| Received tables are not written | 3 of 400 | `ProgressChecker` |
| A sequencer stops on its own commit | 1 of 400 | `ProgressChecker` |

Two or three of each 400 seeds ran out of heap. The failures in the last three rows were not traced; their seeds
pass without the bug.

Random faults did not find the safety bug. The first directed scenario missed it too: it partitioned the leader for
700 ms, and a leader without a majority gives up its view after 400 ms. With 250 ms every seed finds it.

## What failed

| Found by | Failure | Fix |
|---|---|---|
| Seed 93 | The leader abdicated inside a policy and then stamped requests | It checks the log again |
| Real processes | With a 3 s delay, a slot was refilled while its new JVM was starting. The grace period was reset by a moment in which the slot did not count as silent | A separate deadline, 30 s |
| Seeds 594, 1778 | A slot returned to a machine whose hung earlier occupant held the port | The supervisor kills that process. Only the simulated supervisor has run this case |
| Review | A search asked all spares: 25,000 datagrams/s from one gateway with 270 partitions | A rotating subset |
| 100 machines | The first refill stalled a partition with a loaded one-core leader for 1.1 s | The path is linked at start-up. Classes loaded during a refill fell from 18 to 9, so linking may not be the whole cause |
| A seed of an unpushed build | Power loss on all, 32 µs after the commit that replaced an isolated sequencer. The schedule never reconnected it, and the other two need it by P12 | The schedule holds a node back only once its successor runs. A second model reviewed that change |
| Seed 5144 | An idle replica stayed ejected for loss: only suspects were probed | Ejected nodes get the surplus probes. The seed readmits it after 27 s |

## Runs

Simulator, on 568ce6a: 2,500 mixed seeds, of which 5144 failed, and 1,200 replacement, 60 migration, 40 forgotten-fence
and three 300-node seeds, which passed. Several 300-node runs at once exceed the 2 GB heap, so random seeds use 72 nodes.

One run on a 4-core VM, with six loopback addresses as hosts, 20,000 requests/s for 70 s and a refill delay of 3 s. The
clients had only the initial configuration.

| Step | Result |
|---|---|
| `replace` of a sequencer and an order, risk and reply replica, until active | 8.6, 8.5, 7.6 and 6.1 s |
| From killing a host's four nodes until 12 are active, twice | 16.6 and 11.2 s |
| Requests | 1,400,000 decided and checked, none refused; longest delay 310 ms |
| The spares restart without shared memory, and the three initial hosts are gone | `status` and `account` answer in 1 s |
| Idle supervisor | 69 MB, and 0.9% of a core when it still polled every 100 ms; it now polls every 2 s |

## The design at that time

The manual has the [current one](../docs/internals/protocols.md#packets).

### Spare machines

    ./orderpipe init cluster --hosts a,b,c --spares d,e --refill-delay 300

A spare runs `orderpipe up cluster --host d`, or `orderpipe supervise cluster d` under a service manager,
like every other machine. While idle it has one process, the supervisor, which sends and receives nothing.

When no sequencer has heard from a node for `refill_delay_seconds`, the leader moves its slot to the spare
that runs the fewest nodes. It skips spares that do not answer, that run `max_nodes_per_spare` nodes, that [lack the memory](../docs/reference/limits.md#memory), or
that share a machine or failure domain with another node of the group. If none is left, it logs a warning
and tries again after 10 s.

- A spare is **saturated** if it would have more nodes than cores, and its lowest processor load of the last 10 s, scaled to that
  node count, exceeds 85%, or it got a node within 11 s. It gets a slot only if no other spare can take it.
- A spare without nodes is saturated if other programs keep its load above 85%.
- A node on a spare that falls behind the stream, and is not readmitted within the delay, and at least 30 s, moves to an unsaturated spare.
  Each such move doubles its next timeout.
- Choose a delay above the duration of a reboot. A change of leader restarts the delay.
- A node that is stopped or keeps crashing counts as dead too.
- A slot does not move back by itself. To reuse a repaired machine, move slots to it with `replace`, or add
  it to `spares` and restart the sequencers one at a time.

### How addresses are found

A `SlotReplaced` log entry creates the next version of the partition's **slot table**. Every datagram names
the version that its sender has, and two processes that differ exchange the newer table. A gateway gets it only
on request, and asks at most one node every 200 ms. No node asks a gateway. Nodes and
supervisors write a table to disk before they use it or pass it on, so it survives a power loss on all
machines. The sequencers send it to the new occupant's supervisor until that occupant reports.

A client or node to which no sequencer answers asks, once per second, all 12 addresses that it knows, and the
supervisors of the spares and of the partition's hosts in its `cluster.toml`. Each time it asks the next
256 ÷ partitions spares, but at least 4. On a machine with nodes, commands start from the tables in `data/`.

**Boundary.** An old `cluster.toml` works as long as one of those machines runs a node of the partition, or a
supervisor whose table leads to one. If all slots have moved elsewhere and those machines are gone, add one
current host to `spares` in that copy of the file.

| Port | Use |
|---|---|
| `supervisor_port`, UDP | The supervisor, on every machine of a cluster that has several |
| `supervisor_port` + 1 + 12 × partition + node index, UDP and TCP | A moved slot, on any machine |

If the sequencers' logs were reset to a state before a replacement, by formatting or with `trust-disk
--accept-data-loss`, the stored tables are ahead of the log. The nodes keep their addresses, and the leader
logs the lost replacements again.

### Why moving a sequencer is safe

The quorum stays two of three slots. The risk is that both occupants of one slot each form a majority with a
different peer. Four rules exclude that:

1. The new occupant recovers from both peers before it votes.
2. A peer answers it only at the address in the peer's own table. So both peers have fenced the old occupant,
   durably, before the new one votes. Until then, the old occupant is the only voter of its slot.
3. A member with an old or empty disk, or a corrupt table, may have forgotten the fence. It recovers from both
   peers too, and ignores their answers until it has stored a table as new as theirs.
4. No other sequencer slot moves until the new occupant has caught up.

### Slot datagrams

Messages about [replacements](../docs/operating/replacement.md) share the UDP ports, but name no slot and have no counter.

    0x53 | clusterId (8) | partition (2) | principal (2) | type (1) | fields | tag (16)

`principal` selects the key: -1 among nodes and supervisors, 0 for operators, or a gateway ID. The tag's key
is `HMAC-SHA256(key, "slot datagram")`. An address is 16 bytes of IPv6 or mapped IPv4, and a port.

| Type | Direction | Fields |
|---|---|---|
| 1 `TableRequest` | Anyone to a node or supervisor | Known version (4) |
| 2 `TableUpdate` | Node or supervisor to anyone | Count (1); per moved slot its node index (1), generation (4) and address (18) |
| 3 `HostRequest` | Leader to supervisor | Nonce (8), node index (1), highest node count at which to reserve room (4), required memory in open orders (8) |
| 4 `HostResponse` | Supervisor to leader | Nonce (8), node count (4), reserved (1) |
| 5 `ReplaceRequest` | Operator to sequencers | Nonce (8), the leader's single-use token (8), node index (1), host (18) |
| 6 `ReplaceResponse` | Leader to operator | Nonce (8), next token (8), verdict (1) |

## Details at `5c76bcc3`

### When a slot may move

A new node is its group's one faulty disk until it is active. So a slot moves only while both other nodes of the group
are caught up, and `replace` waits for that and for these conditions:

| Slot | Condition |
|---|---|
| A sequencer | Both peers hold the audit record through the stable checkpoint, and have verified it |
| A running sequencer | Neither peer is low on disk space |
| A replica | A peer holds the stable checkpoint, and has verified its files |
| A running replica | Both peers have verified their files. Neither is low on disk space, unless this replica is too |

Two dead replicas of a stage are replaced in turn, if the third holds that checkpoint. A new sequencer votes only after
both peers have durably fenced the old one, so the two can never both form a majority. Sequencers reserve the disk space for
that, and every other move takes effect even if it cannot be stored.

Two dead sequencers cannot be replaced, because no entry can be committed. The same holds if one is dead and another
reboots before the move, which then needs `trust-disk`.
