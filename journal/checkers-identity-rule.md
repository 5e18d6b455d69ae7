# Checking the identity rule

**Problem.** The load's checker inferred the change of day from the answers, because each answer proved whether its day
was open. It had exemptions for the archive, for missed closes and for lost attempts (`RetryChecker` had 316 lines), and it
accepted any answer for an account once one of its decisions was lost. Under the new rule `end-of-day` changes no key, so no
answer shows where orders expired.

## Where did the orders expire?

| Option | Result |
|---|---|
| Infer it from the first contradiction | Orders between the expiry and that answer are ambiguous, so the model needs a set of hypotheses |
| Subscribe to the feed | Exact, but the run would measure a subscriber at full rate too |
| Put the sequence numbers of the last expiry and change of date into the session status | Chosen. The checker waits until a status covers a decision. Two expiries between two statuses end the run as uncheckable |

The simulator fills the same `ControlLog` from the committed log, because its faults can hide several entries.

## Two checkers

The load's checker sees only answers and stores one bit per request, so each of its IDs has one date or none. A second model
in the simulator, `IdentityModel`, reads every committed request and its reply, and forgets no key. `IdReusingClient` sends it
what the load cannot: the same ID under other dates and types, undated retries of dated requests, flagged resends, and wrong
order days. The model does not copy the order stage's eviction. It states when a date may be dropped, and learns from a
`day_expired` that it was.

## Lost answers

- A lost attempt whose date is dropped before its retry has no answer. The simulator looks its decision up in the second
  model. `bench` ends with an error, and no longer excludes the account silently.
- An unrecorded answer to a retry, such as `day_required`, does not prove that the lost attempt will fail too: that may still
  wait in another session. The sender repeats the retry through every gateway before it accepts such an answer.

## Limits

A client cannot count other clients' orders, or the undated IDs of earlier runs. The model keeps a lower and an upper bound
of each count: a sequence number bounds the IDs before it. Outside the bounds it demands one answer. Between them it counts a
rejection as unchecked, and still checks that it changed nothing.

## Does it find bugs?

Four faults were put into the order stage, and run on `--scenario date_changes`. Three failed each of 6 seeds: no copy of a
dated entry for an undated retry, no guard for flagged resends, and `day_closed` for every type. The fourth, a fill without
`order_day` for an open order of a dropped date, failed none of 6. With a third of the fills naming an order of any age, it fails 1 of 24.

New seeds found one bug in the product. A gateway read the partition of a slot table at the envelope's offset, which had
moved by two bytes, so with several partitions it never learned of a replaced node. The other failures were rules that the model lacked.

The simulator's memory was no leak. With 0.6 GB of live data on three threads, the old generation grew to 4.7 GB in 3 minutes.
With a maximum heap, the process peaked at 6.5 GB over 1,500 seeds.

## Seed 3005736 at `dfe65cb2`

The reply stage lost every copy of both stable checkpoints, 56 and 94, and stayed unavailable. No answer was wrong. `reply-3`
came back with an empty disk, replayed from batch 0 although checkpoint 94 was stable, and was live without that snapshot.
The simulator then erased `reply-1`. `reply-2`, whose syncs had failed twice, held neither snapshot, and lost its state to another
failed write. 

**Cause.** `reply-3` acted on an outdated announcement, with no stable checkpoint. It counted redundancy as restored if that was 0, or once any
later one was stable. But 94 had become stable with the copy on its own erased disk. `reply-2` lacked it legitimately, after a failed sync.

**Fix.** `RedundancyTracker` takes the end of the stream from the input link. The replica is live only once its view has reached that index, and it holds the
stable checkpoint or a checkpoint after that index is stable. Echoing the replica's nonce in the announcement was rejected: it proves that a datagram is
new, but not that its sequencer is in the majority. An outdated announcement beside a silent link is still believed.

**Test.** `RejoinTest.outdatedAnnouncementDoesNotMakeAnErasedReplicaLiveWithoutTheStableCheckpoint`. The seed takes another course on later commits.
