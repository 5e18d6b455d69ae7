# Smaller defects of `backup`, `restore` and `rebuild`

**Found by** a review of the journal and the code (a model). None had shown in a run.

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A read-only backup could not be restored, and a failed restore deleted corrupt files from the backup | `restore` opened it like a data directory | It reads through symbolic links | `RestoreTest.changesNoFileOfTheBackup` |
| A backup from a machine that missed a `resize` restored too few gateway keys | Sizes came from the local `cluster.toml` | They are raised to the logged account count, the resizes in the record, and the highest gateway that ever connected | `RestoreTest.restoresAReleasedBackupWithTheLoggedSizes` |
| A gateway's directory passed as a target | Only `node.key` was looked for | A target has no `keys/`, and has `partition-0/` | `RestoreTest.refusesAGatewayDirectoryAsABackupTarget` |
| Concurrent backups could swap client files | One temporary name, and no lock | The target is locked | `RestoreTest.refusesABackupThatAnotherCommandUses` |
| A killed first backup left a target that was refused | Its temporary file counted as foreign | It is ignored | `ConfigurationCopyTest.acceptsWhatAKilledFirstBackupLeft` |
| `rebuild --from-copy` failed for one damaged file | It tried the first copy of the newest checkpoint only | It verifies, and tries other replicas and older checkpoints | `RestoreTest.selects*` |
| `rebuild` stopped the nodes of a healthy stage | No check | It refuses while a replica of the stage is active | `BackupTest` |
| `resize` printed the local file's sizes as the cluster's | Wording | It names the file | None |

**Cost.** `rebuild --from-copy` reads its snapshots once more. The gateway count is not replicated state, so a resize that precedes
the backup's record is known only through the gateways that have connected.
