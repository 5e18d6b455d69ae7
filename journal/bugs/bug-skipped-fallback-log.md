# Two sequencers could both lack the log for a rewind

Found by a review of the journal and the code (a model), and shown in the simulator.

**Cause.** A lagging member skips to the stable checkpoint while both peers work. Its donor might have skipped too, and then passed its snapshot on. Only one member
kept the log since the fallback checkpoint, so a rewind to it stalled while that member was down.

**Fix.** Each status names the start of the member's log. A member skips only if both peers' logs start at the same entry, and otherwise copies from the one that
starts earlier.

**Cost.** A second member that rejoins before the next stable checkpoint copies up to two checkpoint intervals of log.

**Test.** `StateTransferTest.onlyOneMemberSkipsTheLogBeforeTheResumePoint`.
