# `replay` executed the amount 1,250.00 as 1

**Found by** an independent tester (a model), who also suspected the other two cases.

| Input | Cause | Now an error |
|---|---|---|
| An unquoted `1,250.00` before a `note` column deposited 1 | The rest moved into the ignored cell, and an empty surplus field was tolerated | A number that follows a number in a note, or, in a row with surplus fields, in any optional column |
| `5.000` in a German file with tabs deposited 5 | Only semicolons counted as a sign of such a locale | Money of that form, with tabs too |
| `'123`, from an audit export, was a new ID | The export protects IDs from spreadsheets with an apostrophe | A leading apostrophe, without `--exact-ids` |

A second tester (a model) then split a price so that its rest became the `order_id`. So a group of three digits counts in any column, if the row has surplus fields and a value in the last column.

Rejecting every surplus field would have missed the row that omits its empty note, and broken files whose rows end with a comma.

**Cost.** A file with tabs needs four decimals for a price such as 412.125, and numeric notes need `--ignore-columns`.

**Test.** `RequestFileTest.rejectsUnusableFile`.

The rule for commas was wrong in both directions, and [was replaced](bug-replay-guessed-split.md).
