# Backups failed after two sequencers had moved

**Found by** an independent tester (a model).

**How it showed.** On a machine without nodes, `backup` and `accounts` exited with 1 and "Connection refused", although all nodes
were active.

**Cause.** `LivePartition` took the addresses from `cluster.toml` and the locally stored slot tables. It sends no datagram, so it
never learned a newer table.

**Fix.** It takes the table from a status query, and repeats that after each failed attempt, so a move during a backup is covered too.

**Cost.** The query waits for its timeout if any node of the partition is down.

**Test.** The end of `ReplacementTest.movesTheLeaderAndRefillsADeadSlot`.
