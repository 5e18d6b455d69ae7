# `replay` took `+5.000` for 5, and `1.234.567` for a new ID

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `+5.000` and `005.000` were executed as 5, although `5.000` is refused as ambiguous | The pattern had no sign or leading zero, which the parser of money accepts | It has both |
| A deposit was doubled after a spreadsheet had saved its ID as `1.234.567` | Only grouping by commas counted as reformatting | Points, spaces and apostrophes count too, also before zero decimals |
| Under `amount,note`, the unquoted `1,250.00 USD` deposited 1 | The [check for split numbers](bug-replay-split-number.md) allowed no suffix | It ignores a currency and non-breaking spaces |
| `1.250,00` was refused | Only commas were removed | With semicolons and a decimal comma, so are points |

**What remains.** A title line with four unquoted commas is refused, even above a header with semicolons. The reader cannot tell it from a
request above a misplaced header, and skipping that would omit a request. The message names the line.

**Cost.** Such IDs need `--exact-ids`.

**Tests.** `RequestFileTest.rejectsUnusableFile` and `readsSpreadsheetVariantLikeTheCleanFile`. `skipsTitleWithFourCommas` is expected to fail.
