# Partitions on different days all closed

Found by a review of the journal and the code (a model). If every partition's day was due, `end-of-day` closed them all, and
they stayed on different days. The manual promised that it closes nothing then.

**Cause and fix.** `DayCloser.checkPlans` had an exception for that case, which is removed. The error names the
`--trading-day` that aligns them.

**Cost.** A daily job fails until an operator has done that.

**Test.** `DayClosePlanTest.closesNothingIfPartitionsWouldStayOnDifferentDays`.
