# A paused gateway used old permissions and an old cluster time

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| Orders that a revoked client sent 3 s after the change were executed | On resuming, the polling thread read the socket before the next reload. A client's version had no maximum age | A session reads input only within 0.5 s of the start of a completed reload, and takes the new version before its next request |
| An order was rejected as 30 minutes ahead, and its resend accepted | The check used the time in the last status | It adds the time since that status arrived. A status can wait in the socket too, so the rejection also waits for one that follows its search, and becomes a refusal if that disagrees |

**Cost.** FIX stops while reading `clients/` takes over 0.5 s, and resumes up to 0.2 s after a pause. A rejection that names the clock waits for a status.

**Tests.** `FixRequestTest.aPauseDoesNotExtendAClientsPermissions` and `FixTradingDayTest.anOldClusterTimeRejectsNoOrder`.
