# A ninth subscriber got no sequencer

**Found by** a review of the journal and the code (a model). The manual promises eight subscribers per sequencer, and that a further one tries the next.

**Cause.** An up-to-date subscriber reads from all three sequencers, so eight of them filled all three.

**Fix.** It marks its requests to two of them as redundant. A full sequencer drops such a subscriber for one that has no other sequencer. A higher limit was
rejected, because the node's other TCP connections are for the transfer of the log.

**Cost.** A feed request has one more byte. Beyond eight subscribers, some lose the first copy of three: they follow their own sequencer's delays, and need
250 ms to leave a silent one. Each dropped connection is tried again four times a second.

**Tests.** `LiveFeedTest.eachSequencerServesEightSubscribersOfItsOwn`, `SubscriberTableTest`.
