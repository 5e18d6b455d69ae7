# `audit_complete` stayed 1 on a stalled or isolated sequencer

**Found by** a review of the journal and the code (a model).

**Cause.** It compared the record only with itself, on a thread that a stalled disk or archive blocks.

**Fix.** The polling thread sets it. It needs contact with a peer, and the entries that the group had committed one or two seconds ago.

**Cost.** It is also 0 while the stages are down, because entries then wait for their decisions.

**Tests.** `AuditRecordSimulationTest.isIncompleteWhileTheSequencerIsCutOff` and `isIncompleteWhileTheSequencerReceivesNoDecisions`. The
latter first passed without the fix, because it cut the decisions off before the record had a file.
