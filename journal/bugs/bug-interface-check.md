# The check of all interfaces failed after two closes

**Found by** `check_interfaces.py --seed 9101`, with 511 violations of four kinds.

| Kind | Count | Cause | Fix |
|---|--:|---|---|
| A `replay` answer matches no row | 254 | The product. The result file negated the day of every undecided undated row, and repeated an assumed one. But `day_expired` names the day that executed the request | It has the library's day |
| A row was never sent | 254 | The rows of those answers | The same |
| A FIX answer matches no row | 2 | The product. Before it reports a conflict, the gateway searches the previous day. A close 20 ms later dropped that day, and the query's `day_expired` was reported for a request of a kept day, which tells the client not to resend | Every such search reports `day_changed` |
| A row's time is outside its attempt | 1 | The checker. It gave a retry the equal row 332, of an attempt that had timed out 6 s before the retry began. The retry's own row was 1013 | It prefers a row within the attempt's time, and still fails if there is none |

**Cost.** None.

**Tests.** `ResultWriterTest.writesTheDayThatTheLibraryReported`, `FixTradingDayTest.aCloseDuringTheSearchDoesNotExpireARequestOfAKeptDay`, and
`test_matches_a_retry_with_its_own_row_after_a_timeout`.
