# A FIX request that had reached the cluster was reported as `refused`

**Found by** a review of the code (a model).

**Symptom.** The resend of an executed cancel got Pending Cancel with `refused: unavailable`, although `refused` means
that the attempt was never transmitted. It was no rejection, and that attempt had executed nothing.

**Cause.** The report repeated the outcome of the search's last submission, here the query for the fill totals. The queries
after `id_conflict` and `day_closed` had the same fault.

**Fix.** Once the request itself has been transmitted, a refusal is reported as `unknown`, with the refusal's reason.

**Not chosen.** Reporting Canceled: its CumQty would be a guess.

**Cost.** None.

**Test.** `FixRequestTest.aTransmittedCancelIsNotRefusedWithItsStatusQuery`.
