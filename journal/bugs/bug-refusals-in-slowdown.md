# A short slowdown caused refusals below capacity

**Found by** load runs on shared cores, and traced by a review of the code (a model).

**Symptom.** Requests, even cancels, were refused as `overloaded`, although none would have waited for `maxQueueDelay`.

**Cause.** A [growing queue](../overload.md#a-shorter-limit-for-a-growing-queue) had 30% of the delay limit, however slowly it grew.

**Fix.** If the fraction r of the load is served, a new request waits 1/r times as long as the oldest has. So a growing queue's
limit is now multiplied by r, but by at least 30%. The growth of the oldest request's delay gives r. No limit is lower than before.

| Served | First refusal before, by calculation | Now |
|--:|--:|--:|
| 90% | 3 s | 9 s |
| 70% | 1 s | 2.3 s |
| 50% | 0.6 s | 1 s |
| 10% | 0.33 s | 0.33 s |

The load runs that showed the bug were not repeated.

**Not chosen.** Exempting cancels from the short limits: they would keep the queue above those limits, so that no order gets in. It was not built.

**Cost.** At the start of a moderate overload, requests wait for up to the whole limit of 1 s, instead of 0.33 to 1 s. That
queue takes as much longer to drain, and new requests are refused meanwhile.

**What remains.** A slowdown in which a new request would wait for over 1 s is still refused, even if it then ends. Until
that end, the gateway sees the same arrivals and replies as in a lasting overload. Admitting the request in one admits it in the
other, where it waits for 4.5 s in the test's case.

**Since replaced** by the rules of [admission](../admission.md), which tell the two cases apart.
