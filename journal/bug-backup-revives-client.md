# A restore brought a revoked client back

**Found by** an independent tester (a model). The manual described it as a limit.

**How it showed.** A client's file was deleted on the gateway's machine, the next backup ran on a server, and `restore` created the
client again, with its password.

**Cause.** A machine without `clients/` left the target's clients as they were.

**Fix.** Such a backup renames them to `NAME.json.unconfirmed`. `restore` omits and lists those, and the next backup that sees
`clients/` confirms or revokes each. Refusing the backup would not help, because the previous one still restores the client. A machine
that missed the deletion had the same effect, so a password that the target knows as revoked is not saved again.

**Cost.** After a backup on a machine without `clients/`, the operator must copy the valid clients into a restored cluster.

**Test.** `ConfigurationCopyTest`. Its earlier case `keepsTheClientsIfTheMachineHasNoClientDirectory` asserted the bug.
