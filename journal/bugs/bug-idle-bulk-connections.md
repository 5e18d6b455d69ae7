# Idle connections blocked a node's TCP port

Found by a review of the journal and the code (a model). Sixteen connections without a key took all threads, and so blocked
rejoins, backups and the feed.

**Fix.** `BulkAcceptor` holds up to 512 connections without a thread until their first request is complete, and closes the
oldest to make room. A request with a wrong key ends its connection, as before. The first attempt waited for the body of
a frame with an invalid length, which an existing test found.

A [captured request](bug-replayed-bulk-request.md) could keep a connection too.

**Cost.** Each node holds up to 512 more descriptors, each with the buffer for its first request. A flood of new connections
can still close one whose first request is incomplete.

**Test.** `BulkServerTest`.
