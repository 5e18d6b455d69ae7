# A returning sequencer deposed a healthy leader

Found by a review of the journal and the code (a model). In run 33 of [the independent check](../independent-check.md), it delayed a request by 1,012 ms.

**Cause.** A sequencer that could not send had entered a view of its own. After the fault, `ViewChange.joinLaterView` made both peers
follow it, although it was ejected and behind.

**Fix.** The peers cannot simply ignore that view, because the member has promised it and could never return. So a leader with a working follower
starts the next view after it that has the same leader, and the follower waits for that. Only the leader decides this: a follower
may see the next view of a handover before it sees that the leader has given up.

**Cost.** The return still causes one view change, between two members with equal logs.

**Test.** `FailoverTimeTest.memberThatReturnsWithALaterViewDoesNotDeposeTheLeader`, which fails without the fix. The fault schedule was not repeated for it.
