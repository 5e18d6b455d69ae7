# A FIX Logout behind a sequence gap dropped the queued requests

**Found by** an independent tester (a model).

**Symptom.** A client skipped a number, and sent a cancel and a Logout. The Logout was confirmed, and the cancel got no report.

**Cause.** `Session` handled a Logout before it compared the sequence number.

**Fix.** The Logout takes effect when the expected number reaches it. After 10 s without the resend, or at the end of the
input, the gateway's Logout names the gap.

**Not chosen.** Only queueing it like other messages. An engine's gap fill may skip its own Logout, which would then never be confirmed.

**Cost.** A client that does not resend waits 10 s.

**Test.** `FixRequestTest.aLogoutBehindAGapWaitsForTheResend`.
