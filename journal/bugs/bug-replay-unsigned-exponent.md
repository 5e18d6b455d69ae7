# `replay` took the ID 1.23457E11, and failed on a title with column names

**Found by** a review of the journal and the code (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A long numeric ID that a spreadsheet had rounded to `1.23457E11` was accepted, so distinct rows could become retries | The pattern required a plus sign, to spare hexadecimal IDs | A decimal point suffices too |
| The title `Account,Symbol,Side` made the file an error | The first line with three column names counted as the header | A line with under five cells is a title if a header follows |

**Cost.** IDs of that form need `--exact-ids`. **Test.** `RequestFileTest`.
