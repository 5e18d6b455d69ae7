# `audit` omitted files that moved to the archive

**Found by** an independent tester (a model). A day closed during an export, which then lacked half of the deposits and exited with 1.

**Cause.** The files were listed once.

**Fix.** A new listing follows each file that is missing or damaged. A file is removed only after its copy exists, so that finds it.

**Cost.** One more listing of the data and archive directories for each missing or damaged file.

**Tests.** `RecordCursorTest.followsFilesThatMoveToTheArchive`.
