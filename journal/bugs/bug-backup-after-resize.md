# A backup failed after more gateways were added

**Found by** an independent tester (a model).

**How it showed.** On a machine whose `cluster.toml` lacked the resize, `backup` exited with 1 for a missing key file.

**Cause.** Two fixes met. `backup` raises the sizes of its copy with the code of `resize`, which had begun to ask the
running nodes for their heaps. A backup has no key for that.

**Fix.** Only `resize` asks the nodes.

**Cost.** None.

**Test.** `RestoreTest.raisesTheGatewayCountOfABackupWithoutKeys`.
