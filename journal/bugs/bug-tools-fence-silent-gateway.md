# `replay` fenced a paused gateway without `--take-over`

**Found by:** A review of the journal and the code (a model).

**Symptom:** A gateway on another machine that was paused or cut off for 30 s lost its ID to `replay` or `bench`.

**Cause:** 30 s of silence counted as an exit.

**Fix:** Silence proves nothing, so such a holder is replaced only with `takeOver`. A free UDP port on this machine
still proves an exit.

**Not chosen:** A longer timeout only makes it rarer.

**Cost:** After a tool was killed on another machine, the next run with its gateway IDs needs `--take-over`.

**Test:** `OpenGuardTest.leavesAPausedGatewayOnAnotherMachineConnected`.

**The first fix missed NAT,** which an independent tester (a model) showed with a paused gateway in a container. Its
translated address is the host's, where its port is free. A free port now proves an exit only on a loopback address, so
in a cluster of several machines a killed tool's IDs always need `--take-over`.
`OpenGuardTest.leavesAPausedGatewayBehindThisMachinesNatConnected` shows it.
