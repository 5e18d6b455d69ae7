# A Logout dropped the reports of requests in flight

**Found by:** A review of the journal and the code (a model).

**Symptom:** An order that was followed at once by a Logout was executed, but got no report.

**Cause:** The session confirmed the Logout and closed immediately.

**Fix:** It confirms the Logout when every earlier request has its report, and ignores later messages.

**Cost:** A Logout takes up to 0.1 s longer than the last report, and in an outage as long as the request timeouts.

**Test:** `FixRequestTest.aLogoutWaitsForTheReportsOfEarlierRequests`. The fix was
[incomplete](bug-fix-logout-slow-reader.md).
