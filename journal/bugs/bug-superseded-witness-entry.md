# A running witness replaced the evidence of a lost history

**Found by** a review of the code (a model), as a lead.

**How it showed.** In the simulator, one replica kept running while its reports were dropped, and all other nodes returned to old disks. After the network
healed, the partition continued and reported nothing. It was not repeated on real processes.

**Cause.** Only a start or a pause made a witness keep its entry. A witness that was merely cut off took the new history's higher index before a leader had compared its own.

**Fix.** When batches resume after 100 ms of silence, the witness also reports the entry that they supersede, until a leader has found it in its log. A contradiction stops the partition as any other does.
Making the witness stale instead would have stopped a failover just after a quiet period.

**Limits.** A witness keeps up to 64 such entries, and only in memory. A [trimmed entry](bug-late-witness.md) cannot be compared.

**Cost.** One byte per report, one clock read per batch, and a few small messages per replica after each silence.

**Test.** `ReturningWitnessTest`.
