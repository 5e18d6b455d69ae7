# Slow or malformed client files stopped a gateway

**Found by** a review of the code (a model).

| Symptom | Cause | Fix |
|---|---|---|
| While each reload of `clients/` took over 0.5 s, FIX requests got no answer and nothing was logged. Heartbeats continued, so no client failed over | The [pause of the input](bug-fix-paused-gateway.md) had no timeout | After 5 s, and the reports of the requests in flight, the session gets a Logout that names the cause. It is logged too |
| One malformed file kept a gateway from starting, although a running one denied only that client | The check at the start failed at the first error | It warns of each invalid file, and fails only if none is valid |

A gateway with such a slow directory still serves no FIX requests. A revocation must take effect within 0.5 s, and until
a read returns, a revoked file and an unchanged one look alike.

**Cost.** A stall of the disk for over 5 s ends the FIX sessions, which used to resume. A pause of the process does not.

**Tests.** `FixClientReloadTest` and `ClientRegistryTest.anInvalidFileDoesNotKeepOtherClientsFromStarting`.
