# FIX refused requests of a healthy partition

**Found by:** An independent tester (a model).

**Symptom:** While one partition was down, resends from just before a close, and a cancel behind them, got
`refused: unavailable` on the other partition.

**Cause:** A request behind a search of the previous day is refused in an outage, so that it does not wait for that
search's timeout. The check asked whether any partition was unavailable.

**Fix:** FIX sessions can ask only about one partition. The library has `Gateway.isAvailable(partition)` for that.

**Cost:** None.

**Test:** `FixTradingDayTest.anotherPartitionsOutageRefusesNoRequestBehindASearch`.
