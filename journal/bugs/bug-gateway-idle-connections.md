# Idle connections without a password locked clients out

**Found by:** An independent tester (a model).

**Symptom:** 1,100 idle connections from one address made the gateway refuse a client at another. An HTTP client that
never read its responses also kept its connection.

**Cause:** Both front ends closed a new connection at their limit of 1,024. The JDK's HTTP server had no deadline for
writing.

**Fix:** At the limit, a new connection evicts the oldest unauthenticated one of the address that has the most. The
JDK's server has no access to its connections, so HTTP now uses the connection server of FIX, on a thread of its own,
with a strict HTTP/1.1 parser. Every state but the wait for the cluster has a deadline.

**Not chosen:** A higher limit only moves the lockout. A relay in front of the JDK's server would leave that server's
own port open to the same fault. A limit per address would also limit the clients behind one load balancer.

**Cost:** The HTTP parser is now ours. It rejects folded headers and transfer codings other than `chunked`.

**Test:** `ApiServerTest.idleConnectionsWithoutAPasswordLockNoClientOut`, and `HttpProtocolTest`.

**The new server had a bug,** which an independent tester (a model) found. Over TLS, a client that half-closed after its
request got no response, because the end of the input was read before the output was sent. The output is now sent first.
`GatewayApiCases.bothFrontEndsSupportTls` covers it.
