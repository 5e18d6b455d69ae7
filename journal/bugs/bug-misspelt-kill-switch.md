# A misspelt kill switch reported success

Found by an independent tester (a model). On a server, `kill-switch engage --client desk1` exited with 0 and stopped nobody.

**Cause.** The name was checked only if the machine had `clients/`, and servers have none.

**Fix.** The command still engages the switch first, but exits with 1 unless this machine has the client's file or
`--unlisted` confirms the name. Asking the cluster was rejected: it has no list of clients, and one that has not traded
yet is unknown to it.

**Cost.** A script on a machine without client files needs the option.

**Test.** `OperatorCommandsTest.controlsSurviveARestartAndAppearInTheAudit`.
