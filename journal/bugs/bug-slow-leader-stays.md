# A slow leader stayed for a minute while requests were refused

Found by a review of the journal and the code (a model). [Runs on real machines](../slow-leader.md) had shown it.

**Cause.** Four rules prevent needless handovers: a token bucket, a probation, a minute for a successor that was never fast, and the
successor's warm-up. None knew whether the leader's fault did harm. The override for an excess of 15 ms was a guess at that. It could
be spent, and did not exist with the `shared` profile.

**Fix.** A gateway's probe says whether it has refused a request as overloaded. For 1 s after such a probe, none of the four rules applies.
Refusals in the first 2 s of a view do not count, because the predecessor's backlog causes them. A leader that is neither slow nor ejected stays,
and so does one whose peers are both slow or faulty.

Repeating the override without the gateways' reports was rejected: `SlowLeaderTest` has a delay that follows the leadership and refuses
nothing, and that must not cause handovers for ever.

**Cost.** One byte per probe. If an overload makes each leader slow, the view changes as often as every 2 s while the overload lasts.

**Tests.** `OverloadedLeaderTest` and `ExhaustedHandoverBudgetTest`. Without the fix, the fifth slow leader stayed with the `dedicated`
profile, and the second with `shared`.
