# A retry that dropped the sign of an assumed day was executed twice

**Found by** a review of the journal and the code (a model). A request of day 1 is resent undated on day 2, and gets `refused` or `unknown` with the day -2.
A retry dated 2 executes it again.

**Cause.** A request that is dated 2 is executed on day 2 by design. The cluster sees the same log whether the caller lost a sign, or received
`ambiguous_day` and chose to execute the request again.

| Option | Result |
|---|---|
| Search earlier days for dated requests too | Not built: it breaks the promise that dating executes, and every program whose IDs start again each day |
| Report an assumed day as -(10^9 + N), with either sign meaning the same | Not built: it closes every case, but breaks programs and result files that read N from -N, as the manual says they may |
| **`GatewayClient` remembers its latest 65,536 such results, and restores the sign** | Breaks nothing |

**Cost.** Up to about 12 MB of heap while requests are undecided, by calculation.

**What remains.** A retry through another client object, through `Gateway`, or in a request file still needs the sign. No fix keeps the documented days.
In one history, a retry is refused with -2 before its transmission, and another process sends it dated 2. In the other, that process sends the same bytes as a new request whose
ID starts again each day. That process and the cluster have the same inputs in both. The second must execute, so the first does.

**Tests.** `GatewayClientTest`. `RequestIdentityTest` has the remaining case as an expected failure.
