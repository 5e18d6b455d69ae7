# Clients follow a split one edge at a time

**Problem.** A [split](split.md) moves accounts while gateways, subscribers and commands are in flight, and their `cluster.toml` may be several splits old.

## Gateways

| Question | Options | Chosen |
|---|---|---|
| How does a gateway learn of a split? | Only from a status: a reply can then precede the map, so redirected requests need a queue of their own, and a kill switch can be reported although the child lacks it | `Replies.mapVersion`. The replies wait in `ReplyVotes` until the map has that version. It costs two bytes per message, and one round trip per split |
| Where does a redirected request go? | To its present owner. Counterexample: with splits p to c and c to g, request 1 is in c's window when request 2 returns from p, and 2 reaches g first | To the child of the partition that answered. Every edge is a FIFO queue |
| When may the child send? | When the parent's window is empty, which never happens under load | When the parent has reported every request that it held when the split became known (`Handover`). Timed-out ones do not count: after the fork they cannot execute |
| A command for all partitions | Repeating it on the caller's thread. Counterexample: "engage" reaches the child after the later "release" | A copy takes the redirected requests' queue, if the parent logged the command after the fork (`Broadcast`) |
| `Result.getPartition` of a retry | The answering child. The ExecID of a resent FIX order would change | The partition that logged the decision |
| A promotion loses the split | Shrinking the set of partitions, which every caller indexes | The gateway reports the child's decisions and closes |

The first version asked only the last answering partition for the next split, so a gateway that was three splits behind waited 400 ms for an idle probe.
Splits are applied in order. So a partition whose three sequencers are down also hides the later splits of others from a gateway that lacks its split.

## Subscribers

A subscriber for one partition would silently lose half of its accounts. So it reads the children too, and starts each when the handler has passed the fork.
The price is that sequence numbers repeat. The example router dropped every event below its highest one, and needed a number per partition.

A child's first position has no digest. With the parent's, two of its sequencers that have not copied the last entry yet would prove a lost history.
The split's record does not suffice for the addresses, because retention removes it. The feed service lists the splits instead. A subscriber asks only at a split, an end of day or a kill switch.

## Backups and exports

No order of copying keeps an interrupted backup consistent: one parent's checkpoint can contain splits k and k + 2, and another's k + 1. So each version of the map
has its own restore points, and replacing `cluster.toml` switches them all. `accounts` exports a child exactly if its parent's checkpoint follows the fork.

## The checker

`bench` sorts decisions per partition. The first decision of a child raises its parent's barrier to the fork, and the model forks when either side passes it.
An answer carries its partition, so a decision by the former owner is a violation.
