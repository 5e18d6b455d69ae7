# An outdated machine erased a backup's confirmed client

**Found by** a review of the journal and the code (a model).

**Cause.** A backup without a running gateway renamed the confirmed file to `NAME.json.unconfirmed`, and then overwrote it with the local one. So `restore` offered only the
outdated password and accounts. A later revocation did not record the erased password, which another gateway's backup could then save again.

**Fix.** The confirmed content stays in `NAME.json.last-confirmed` until a gateway confirms or revokes the client. `restore` names it if it differs. Keeping only that
file was rejected, because the local one may be the newer.

**Cost.** One more small file per client.

**Tests.** `ConfigurationCopyTest.outdatedMachineDoesNotEraseTheLastConfirmedClient` and `revokesAConfirmedPasswordAfterABackupFromAnOutdatedMachine`.
