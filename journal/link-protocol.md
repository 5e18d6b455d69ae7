# The link between groups

## Decisions

**A receiver verifies the chain before it accepts a copy.** A diverged sender's first wrong batch is
accepted if it arrives first; nothing can tell it from a right one. After that each chain excludes the other.

**A batch that does not continue the chain counts as a vote against it.** Comparing only `Marks` is not
enough. If a receiver consumed a wrong copy whose sender then died, the other two announce indexes that it
never reaches, and it would send NAKs forever.

**Two pending votes per sender.** With only the newest, a receiver that stays one batch behind never
confirms anything. With only the oldest, the last batch of a burst waits for a heartbeat.

**Repair is clocked by its answers.** A `Nak` is a fixed bitmap and its answer ends with `RepairEnd`, so a
long gap is filled at 128 KiB per round trip and not per timeout.

**No TCP for ejected receivers**, unlike the initial design. They use the same NAKs under a smaller budget,
which bounds their cost to the sender just as well and leaves one repair path to test.

**Falling off the ring is decided by attempts, not by time.** A receiver that resumes from a pause would
otherwise give up on the first announcement that it reads, although another sender still holds the gap.

**The ring's chunks are allocated on a worker.** The first touch of a page took about 20 µs in our VMs, which
is 0.6 ms per 128 KiB chunk until the ring is full. This change's gain was not measured separately.

**A batch is applied on its second copy.** Acting on the first copy made a risk replica send a second
datagram with marks alone when the second order replica was confirmed. The order stage did the same for the
sequencers' marks, which nobody reads. The answer needs the second copy in any case, so waiting for it costs
only the overlap of one apply step. It also lets a receiver drop a wrong first copy without discarding state.
[datagram-cost.md](datagram-cost.md) has the figures.

On three machines that wait put five network hops in series instead of four, because the local order replica's
copy no longer overlapped the remote one's. So a risk replica with exactly one local order replica still acts
on the first copy. Waiting is only an optimization: safety rests on the forwarded marks in both cases, and a
receiver that is behind applies batches whose votes it cannot compare yet.

**Idle heartbeats are rare, and a receiver asks.** At 100 ms they were half of an idle replica's wake-ups. At
1 s alone, a healed partition would have stalled for up to a second, so a receiver requests marks when the
sequencers' commit index stays unconfirmed.

**The NAK timeout follows the response time.** Behind a 400 Mbit/s link with a 20 ms queue, the fixed 5 ms made
every sender repeat the same 128 KiB, and repair fell to 5 MB/s.

## A defect that a test found

Padding for segmentation offload was not charged to the repair budget, so a receiver that kept asking
for everything got twice its budget in bytes on the wire.

## Failures that other systems shipped

| Failure | Test in `LinkRepairTest` |
|---|---|
| One receiver's resends take the shared sender thread (Aeron 1451); a resend loads its whole range (QuickFIX/J 639) | `limitsRepeatedRequestsForEverythingToReceiversBudget` |
| The NAK list outgrows a packet (JGroups 1868) | `completesRepairAfterSecondsOfFiftyPercentLoss` |
| A lost last message leaves no gap (JGroups 1904) | `repairsLostLastBatchOnIdleLink` |
| Messages behind a gap are queued without limit (QuickFIX/J 477) | `boundsWindowOfStalledConsumerAndCatchesUpLater`, and `BatchWindowTest` |

## The design at that time

The manual has the [current one](../docs/internals/protocols.md#links-between-groups).

### Links

A link carries one stream of batches, of up to 12,000 bytes each, from the three members of a group to the three
members of the next. A sender never waits for a receiver.

| Message | Direction | Contents |
|---|---|---|
| `Batch` | To a receiver | Epoch, batch index, four digests and the payload |
| `Marks` | To a receiver | The range of the sender's ring, its digest at the highest index, and how far each of its own upstream replicas has matched |
| `Nak` | To one sender | A bitmap of up to 256 missing batches |
| `RepairEnd` | To a receiver | Ends the answer to a `Nak` |
| `MarksRequest` | To the senders | Asks for `Marks` |
| `Subscribe` | To one sender | Asks for immediate copies, for a stated time |

**Copies.** A receiver's *source* is the sender in its own slot, such as `order-2` for `risk-2`. An order replica
prefers a sequencer on its machine.

| Sender | Sends |
|---|---|
| The source | Every batch at once |
| Another sequencer | Only `Marks`, within 2 ms |
| Another replica, on another machine than receiver and source | Every batch within 2 ms, with several rounds per packet |
| Any other replica | Every batch at once |

A receiver whose source stays behind another sender's `Marks` for 1 ms subscribes to both other replicas, or to one
other sequencer. The subscription lasts four times the lag, from 10 ms to 1 s. A source on the same machine may lag by 500 ms
without a subscription or a NAK to another sender, unless it stops for four times its average gap, or at most 20 ms.
For 5 s after it has continued from a stall of 10 to 250 ms, it may stop for 250 ms.

**First copy.** A receiver accepts the first copy of a batch whose digest continues the chain that it has computed itself:

    digest[i] = H(digest[i-1], i, inputDigest, stageDigest, H(payload))

**Endorsement.** A sender has *matched* through index i when its `Marks` carry the receiver's digest at i. Only such
`Marks` contribute upstream marks. A stage has *endorsed* a batch for a slot when its replica in that slot has matched, or
two replicas have.

| Receiver | Applies a batch |
|---|---|
| Order replica | At once, because the log is committed |
| Replica for which the others defer | When its source, or two senders, have announced it |
| Any other replica | When two senders have announced it |

If two senders contradict a receiver's chain, it discards the batches in question and requests them again. If it has
already applied one, it [recovers](../docs/internals/recovery.md).

`Marks` follow the batches in the same packet. They are also the heartbeat that reveals a lost last batch: after 5 ms of
silence, or twice the interval between rounds, and then at intervals that double up to 1 s. A receiver sends a
`MarksRequest` when a committed batch has lacked its endorsement for 50 ms.

**Repair.** A receiver that has had a gap for 0.5 ms sends a `Nak` to one sender, in rotation among those
that hold the batch. It sends the next one on `RepairEnd`, or after twice the measured response time, at
least 5 ms. After eight failures the timeout doubles up to 80 ms. It has fallen off the ring, and rejoins, when all three senders have evicted the
missing batch, or when one has and 16 attempts failed.

| Bound | Default |
|---|---|
| Sender's ring | 64 MiB (`limits.ring_mib`). After 30 s without a batch, it keeps only those after the stable checkpoint |
| Receiver's window | Four times the ring, taken only while it is filled |
| Batches in either | 65,536 |
| One answer to a `Nak` | 128 KiB, plus one batch |
| Repair from one sender to one receiver | 48 MiB/s; 16 MiB/s while the receiver is ejected |
