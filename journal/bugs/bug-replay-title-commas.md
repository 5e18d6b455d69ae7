# `replay` took a title with two commas for the header

**Found by:** An independent tester (a model).

**Symptom:** A file with the title "Orders of Friday, January 8, 2027" was rejected.

**Cause:** The header was the first line with over two cells, counted without regard to quotes.

**Fix:** The header is the first line that names three columns. An earlier line with as many cells as a request is an
error, so no request is skipped.

**Not chosen:** Respecting quotes alone: a file with semicolons does not quote a title with commas.

**Cost:** None.

**Test:** `RequestFileTest.readsSpreadsheetVariantLikeTheCleanFile`.
