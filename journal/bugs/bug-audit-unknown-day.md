# `audit --trading-day --from` omitted replayed rows

**Found by** an independent tester (a model). After an upgrade from `4346c72`, the two options together exported none of a day's 1,000 deposits, and exited with 0.

**Cause.** A log entry does not name its day, and the day was followed only within the range. A record of an unknown day was neither selected nor missing.

**Fix.** The replay follows the day from its own start. Where that is a snapshot, the records before the first known day count as missing, unless that day precedes the requested one.

**Cost.** Such records can be exported only without `--trading-day`.

**Test.** `ReplayedDayTest`.
