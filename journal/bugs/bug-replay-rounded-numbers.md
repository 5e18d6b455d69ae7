# `replay` executed numbers and IDs that a spreadsheet had rounded

**Found by:** An independent tester (a model).

**Symptom:** `1.23E+06` and `1.23457E+05` were deposited. Reading showed that long numeric IDs, saved as `1.23457E+11`,
would make distinct rows retries of each other.

**Cause:** Only a number with at least five digits and an exponent beyond them counted as rounded, and IDs were not
checked.

**Fix:** With an exponent, the digits must reach an integer's units or money's fourth decimal. Two decimals suffice if
the digits end in 00, as in the documented `5.00000E+03`. An ID in that form is an error. A quoted header with a comma
and a space also made the reader strip every ID, and no longer does.

Of 66 rewritten versions of one file, one was still misread: it had every whole number with `.0`, which made the IDs new
ones. Such IDs, and those with grouped digits, are now errors too. `--exact-ids` accepts a file that really has them.

**Not chosen:** Requiring four decimals always would reject the documented example. Digits that a spreadsheet drops
without an exponent, such as an ID's leading zeros, leave no trace in the file.

**Cost:** An exact `1E+06` is now an error too.

**Test:** `RequestFileTest.namesLineColumnAndCause` and `aQuotedHeaderWithACommaDoesNotStripIds`.
