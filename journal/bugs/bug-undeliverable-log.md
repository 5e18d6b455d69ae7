# A leader that lost only full datagrams stopped the partition

Found by an independent tester (a model), with an MTU of 1400 on the switch port of the leader's machine. All requests were
refused for 3 to 14 s.

**Cause.** The leader gave up after 400 ms, but still voted, and its log was the longest. The next leader waited for that log as long as
heartbeats arrived. The merge of the tails had the same wait. Each view timed out, and the timeout doubled.

**Fix.** `VoterSelection` leaves out a voter that delivers no entry for 100 ms, if the two others are a quorum. They hold every committed
entry. It does so once per view, and counts the voter again if the witnesses do not confirm the pair. Otherwise a slow copy after a
cold start, when every witness is stale, could stop each view.

A transfer over TCP would not have helped, because its segments are full too.

**Cost.** Uncommitted entries that only the omitted voter holds become void, and the gateways resend their requests.

That is no new limit of P7. A view has always started with any two voters, without waiting for the third. The omission gives exactly the view that
would have started if the third's statuses had been lost with its entries. A voter that the majority needs is never omitted
(`FailoverTimeTest.waitsForTheEntriesOfAVoterThatTheMajorityNeeds`).

**Test.** `FailoverTimeTest.replacesALeaderThatLosesOnlyFullDatagrams`, with the new `SimulatedNetwork.setMaxDatagramBytes`. Without the fix, nothing
was committed in 30 s.
