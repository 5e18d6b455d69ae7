# Smaller defects of `backup`, `restore` and `rebuild`

**Found by** a review of the journal and the code (a model). An independent tester (a model) saw the three rows before the last, once each.

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A read-only backup could not be restored, and a failed restore deleted corrupt files from the backup | `restore` opened it like a data directory | It reads through symbolic links | `RestoreTest.changesNoFileOfTheBackup` |
| A backup from a machine that missed a `resize` restored too few gateway keys | Sizes came from the local `cluster.toml` | They are raised to the logged account count, the resizes in the record, and the highest gateway that ever connected | `RestoreTest.restoresAReleasedBackupWithTheLoggedSizes` |
| A gateway's directory passed as a target | Only `node.key` was looked for | A target has no `keys/`, and has `partition-0/` | `RestoreTest.refusesAGatewayDirectoryAsABackupTarget` |
| Concurrent backups could swap client files | One temporary name, and no lock | The target is locked | `RestoreTest.refusesABackupThatAnotherCommandUses` |
| A killed first backup left a target that was refused | Its temporary file counted as foreign | It is ignored | `ConfigurationCopyTest.acceptsWhatAKilledFirstBackupLeft` |
| `rebuild --from-copy` failed for one damaged file | It tried the first copy of the newest checkpoint only | It verifies, and tries other replicas and older checkpoints | `RestoreTest.selects*` |
| `rebuild` stopped the nodes of a healthy stage | No check | It refuses while a replica of the stage is active | `BackupTest` |
| `rebuild` replaced the state that the backup restores | It committed the recomputed checkpoint | It only adds files | `BackupTest` |
| `restore` failed for a link to an empty directory | It renamed a directory onto the link | It fills an existing directory from within | `RestoreTest.restoresThroughALinkToAnEmptyDirectory` |
| After a `restore`, `replace` fenced a node for one that could not start | The target still had the original cluster's `NAME.g1` | The supervisor renames that directory | `ForeignDataTest` |
| `resize` printed the local file's sizes as the cluster's | Wording | It names the file | None |

**Cost.** `rebuild --from-copy` reads its snapshots once more. The gateway count is not replicated state, so a resize that precedes
the backup's record is known only through the gateways that have connected.
