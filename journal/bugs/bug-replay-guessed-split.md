# `replay` rejected a valid `10,412.50,`, and executed `1,250.75` as 1

**Found by** an independent tester (a model), after [the first fix](bug-replay-split-number.md).

**Cause.** That fix guessed from the kind of the next column, and from a value in the last one. It never asked whether the
joined number gives a request at all.

**Fix.** `SplitNumberCheck` parses the row again with the cells joined, and rejects it if both readings are valid. Quoted
cells are never joined. A decimal comma counts only with a surplus cell or a fraction in an ignored column, because
otherwise every `amount,trading_day` would be ambiguous.

**Failed attempt** (a424c01d). A row with the header's cell count was read literally unless the file had a shorter row, so
that every well-formed file gave its result. A tester (a model) then deposited 25 for `25,000.00` under `amount,note`. That
version also missed a leading plus sign.

**No rule serves both.** `amount,note` over `1,250.00` are the bytes of a well-formed file with the note `250.00`, and of a
typed one without a note. An error loses nothing, so it is preferred.

**Cost.** A well-formed row with two readings needs quotes or a decimal point. Examples are a whole amount before a numeric
note, and one below 1,000 directly before a trading day of three digits.

**Tests.** `RequestFileTest.rejectsARowWithTwoReadings` and `readsARowWithOneReading`.
