# A captured feed request could be replayed without a key

**Found by** a review of the journal and the code (a model). Each replay returned decisions from the captured sequence number on, and held a subscriber's place.

**Cause.** A request was authenticated, but not fresh.

**Fix.** A client first asks for a ticket. The sequencer accepts each ticket once, and then the next higher one. It answers each request
for a ticket once too, among the last 4,096, because an answer keeps the connection open. A timestamp was not used: it would make the
feed depend on clocks, and leave a window.

**Cost.** One more round trip at the first fetch from a sequencer, and after a failure. Subscribers must be upgraded with the cluster.

**Tests.** `TicketTableTest`, `FeedReplayTest`, `LiveReceiversTest.continuesWithNewTicketsAfterARestartOfAllSequencers`.
