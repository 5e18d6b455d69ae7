# A FIX order was executed twice if its original arrived after the close

**Found by:** An independent tester (a model).

**Symptom:** A client with `reuses_ids` and a clock 20 s ahead resent a delayed order through a second gateway. The
original arrived after the close, and became a second order.

**Cause:** The gateway estimated the creation as the arrival minus the message's age. That includes the transit time, so
it is an upper bound, but it served as proof that a request was new. The same mistake let any client's request execute
after another attempt had got `id_conflict` on the previous day, and caused
[a false rejection](bug-fix-rejected-after-two-closes.md).

**Fix:** `DayRules` now has a lower bound too, and only that rules out an earlier day. `ClientClock` gets it from a
TestRequest, whose Heartbeat is stamped after the request was sent, or else from the permitted skew of 2 minutes. If the
bound precedes the close, the previous day is searched first, and any use of the ID there stops the execution.

My first version sent those queries one at a time, so a burst with the Heartbeat behind it took a round trip per request.
They are now prefetched. It also waited only 1 s for the Heartbeat, which probably failed a system test under load.

**Not chosen:** The offset of the Logon, or the greatest of the session, is a lower bound on the skew, so a link that is
always slow defeats it. The 2 minutes alone need no round trip, but would stop a client with `reuses_ids` for that long
after each close.

**Cost:** In the 2 minutes after a close, a session waits for one round trip every 10 s. A client that ignores
TestRequests waits 5 s once, its requests then each need a query of the previous day, and it
cannot reuse the previous day's IDs in those minutes. Other clients cannot for a round trip plus the calendar's age.

**Test:** `FixResendHistoryTest` runs 86,400 histories of an original and a resend through two real front ends and a
model of the cluster: all interleavings with up to three closes, skews on either side, stale and unconfirmed calendars.
