# `replay` and `bench` fenced a gateway, and then failed

**Found by:** An independent tester (a model).

**Symptom:** `replay --take-over` with an invalid `--output` exited with 2 after it had fenced the running gateway.
Reading found the same in `bench`, for `--series`, `--start-at`, a used seed and a later thread's missing key. Its
reconnect storms also fenced a process that had taken over from it. A fenced `replay` exited with 1 instead of 3.

**Cause:** These checks ran after the sessions were open.

**Fix:** They run first. The result file is opened without truncation, so a refused run leaves it as it was. The seed is
queried with the operator key, and on a machine without that key still only after connecting.

**Cost:** None.

**Test:** `RequestCommandsTest.replayFencesARunningGatewayOnlyWithTakeOver`, `benchChecksItsOptionsBeforeItTakesOver`
and `fencesTheOlderOfTwoProcessesWithOneGatewayId`.
