# A host that no node can reach was accepted

Found by an independent tester (a model). Debian maps a machine's own name to 127.0.1.1, so `up --host NAME` on a new machine
listened on loopback, and `replace` failed with wrong advice. A review (a model) added that IPv4 and IPv6 hosts could be mixed.

**Cause.** Only `init` compared addresses, and only for loopback.

**Fix.** `PlacementRules.checkReachable` checks both, for `init` and for every unlisted `--host`.

**Cost.** `init` and `up --host` reject a mix of IPv4 and IPv6 hosts, or of loopback and other addresses. Where a machine's
own name resolves to loopback, the operator must pass its address.

**Test.** `AdminCommandsTest.rejectsUnknownNodesAndHosts`.
