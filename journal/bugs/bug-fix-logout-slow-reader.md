# A Logout dropped the reports that a slow client had not read

**Found by:** An independent tester (a model).

**Symptom:** A client sent a batch and a Logout, and read 1,000 reports/s. It got about 26,000 of 30,000 reports and no
Logout. With a Heartbeat after its Logout, it got about 1,500 of 3,000.

**Cause:** The connection closed after one more write, which lost the rest of the output buffer. Input to the closed
socket then caused a reset, which discarded the kernel's unsent bytes too. A client that closed its own direction after
the Logout lost its reports in the same way.

**Fix:** A finished connection drains: it sends all output, shuts its direction down, and discards input until the peer
closes. That applies to every Logout, whichever side starts it, and to HTTP's last response. A session does not read
between the client's Logout and its own. My first version discarded input without a limit, which a system test of
oversized messages showed. The limit is 8 MiB.

**Cost:** An ended session keeps its socket and up to 16 MiB of reports for at most 10 minutes. Java cannot see the
kernel's queue, so the timeout is fixed. Each client has one such session, and it can be evicted at the connection limit.

**Test:** `FixLogoutTest`, on real sockets.
