# `replay` omitted the rows between two stray quotes

**Found by** an independent tester (a model).

**How it showed.** Two notes were ditto marks. The requests after the first were not sent, and `replay` exited with 0.

**Cause.** By RFC 4180, the text between the quotes is one field.

**Fix.** A field is an error if one of its further lines has five fields, with a number and a word in the columns of the gateway and the type.

**Cost.** A note cannot quote a request row on a line of its own.

**Test.** `RequestFileTest.rejectsUnusableFile`.
