# `audit` succeeded on a fraction of a day

**Found by** an independent tester (a model). With the local sequencer stopped, it exited with 0 without 2,000 of a closed day's 2,500 deposits.
A review of the code (a model) added an isolated sequencer, and the replay of the newest log instead of the longest.

**Cause.** It took the end of the local files, or any one sequencer's answer, for the end of the partition.

**Fix.** An open range needs a proved end. That is the highest sequence number of any node, if two sequencers answer and the highest view
among them has an available leader. Or it is the last request in the logs of two stopped sequencers, because every acknowledged request
is in two of the three.

The first fix trusted any two local logs. An independent tester (a model) then got exit code 0 without a deposit on a restored cluster,
where each machine keeps the two other sequencers' logs as of the restore. Logs now count only if all sequencers belong to one machine.

**Cost.** One machine of a stopped cluster cannot tell that it is not merely cut off, so an open range now exits with 1 there. The rows
are still written. A query of silent nodes adds 0.5 s.

**Tests.** `AuditRecordTest.succeedsOnlyIfTheExportIsProvedComplete`, `StoppedLogsTest`.
