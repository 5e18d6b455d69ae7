# A captured TCP request between nodes was answered again

Found by a review of the journal and the code (a model). Someone without a key could repeat a request for the log from some
index, and so read entries that were written after the capture.

**Cause.** A request was authenticated, but not fresh.

**Fix.** A request names the responder's current challenge, and `BulkReplayFilter` admits each tag once. The challenge changes with
the process, after 4,096 requests and after 10 s, so the set is bounded, and nothing that it has forgotten is admitted. A request with another
challenge gets only the current one, and loses its connection. The client then repeats it.

`BulkClient` used to repeat a request after any failure on a reused connection. It no longer does after an error response, because the
rejection of the repetition would replace the real error.

| Rejected option | Why |
|---|---|
| A timestamp alone | It depends on clocks, and leaves a window |
| A window of counters per sender | An eviction or a restart forgets it |
| The feed's tickets | One ticket orders its requests, and a node sends from several threads. A client cannot tell an invalid ticket from a handler's error |

**Cost.** One more round trip and a new connection per peer, at most every 10 s or 4,096 requests. 16 bytes per request.
A node that resumes from a memory snapshot can serve a request of the snapshot's 10 s once more.

**Tests.** `BulkReplayTest`, whose first test failed without the fix, and `BulkServerTest`.
