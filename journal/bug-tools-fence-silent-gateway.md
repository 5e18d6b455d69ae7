# `replay` fenced a paused gateway without `--take-over`

**Found by:** A review of the journal and the code (a model).

**Symptom:** A gateway on another machine that was paused or cut off for 30 s lost its ID to `replay` or `bench`.

**Cause:** 30 s of silence counted as an exit.

**Fix:** Silence proves nothing, so such a holder is replaced only with `takeOver`. A free UDP port on this machine
still proves an exit.

**Not chosen:** A longer timeout only makes it rarer.

**Cost:** After a tool was killed on another machine, the next run with its gateway IDs needs `--take-over`.

**Test:** `OpenGuardTest.leavesAPausedGatewayOnAnotherMachineConnected`.
