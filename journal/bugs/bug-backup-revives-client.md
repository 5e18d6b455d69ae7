# A restore brought a revoked client back

**Found by** an independent tester (a model). The manual described it as a limit.

**How it showed.** A client's file was deleted on the gateway's machine, the next backup ran on a server, and `restore` created the
client again, with its password.

**Cause.** A machine without `clients/` left the target's clients as they were.

**Fix.** Such a backup renames them to `NAME.json.unconfirmed`. `restore` omits and lists those, and the next backup that sees
`clients/` confirms or revokes each. Refusing the backup would not help, because the previous one still restores the client. A machine
that missed the deletion had the same effect, so a password that the target knows as revoked is not saved again.

That left a machine with outdated files and a target that never saw the revocation, and the target remembered only one password per
name. A review of the code (a model) found both. A revocation is a deleted file, of which the cluster knows nothing.

| Option | Verdict |
|---|---|
| Log revocations | Not built: deleting the file, as documented, would still bypass the log |
| Trust the directory in which `add-client` ran | Wrong: that is the likeliest outdated copy |
| Never restore clients | Safe, but every restore needs a manual step |
| **Trust only a directory from which a gateway runs** | Chosen: its clients have access at that moment, so restoring them revives none |

A gateway holds a lock in its directory. Only such a directory confirms or revokes clients, and the target keeps every revoked or replaced
password.

**Cost.** After any other backup, the operator must copy the valid clients into a restored cluster.

**Tests.** `ConfigurationCopyTest`, `BackupProcedureTest`. The earlier case `keepsTheClientsIfTheMachineHasNoClientDirectory` asserted the bug.
