# `replay` rejected a valid `10,412.50,`, and executed `1,250.75` as 1

**Found by** an independent tester (a model), after [the first fix](bug-replay-split-number.md).

**Cause.** That fix guessed from the kind of the next column, and from a value in the last one. It never asked whether the
joined number gives a request at all. It also rejected a well-formed file with a numeric note after an amount.

**Fix.** `SplitNumberCheck` parses the row again with the cells joined, and rejects it only if both readings are valid. A
row with the header's cell count is read as it is, unless the file has a shorter row: only then can its writer have omitted
a trailing cell. Quoted cells are never joined.

**No fix exists** for `price,order_id,note` over `1,250.75,A-1` in a file without a short row. These are the bytes that a
spreadsheet writes for the price 1, the order `250.75` and the note `A-1`, which must give their result. The same holds for
`amount,note` over `1,250.00`, which the first fix rejected together with the valid file.

**Not chosen.** Rejecting every row with another cell count than the header: earlier releases read such files.

**Cost.** A file with uneven rows is rejected if one has two readings, even if the literal one was meant.

**Tests.** In `RequestFileTest`: `rejectsARowWithTwoReadings`, `readsARowWithOneReadingOrTheCellCountOfItsHeader` and
`trustsNoCellCountInAFileThatOmitsTrailingCells`.
