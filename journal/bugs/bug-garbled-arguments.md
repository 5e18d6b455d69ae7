# The C locale garbled the operator and the cause

Found by an independent tester (a model). Under `LC_ALL=C`, the audit recorded each non-ASCII byte of an argument as U+FFFD.

**Cause.** The JVM decodes its arguments in the locale's character set.

**Fix.** The launcher replaces an ASCII locale by `C.UTF-8`. Every command rejects an argument that still has U+FFFD.
Rejecting alone would have made a kill switch fail in a cron job.

**Cost.** No argument can contain U+FFFD, even on purpose.

**Tests.** `AdminCommandsTest.rejectsAnArgumentThatTheLocaleCouldNotDecode`, and `scripts/test-release` for the launcher.
