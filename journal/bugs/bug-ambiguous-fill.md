# A fill of yesterday's order closed today's

**Found by** an independent tester (a model). Yesterday's IBM order and today's MSFT order had one ID. The IBM fill, without `order_day`,
closed the MSFT order, and a further order committed 1,500 against a balance of 1,000.

**Cause.** The order stage gave a fill without `order_day` the current day.

**Fix.** It looks the order ID up in the [kept closed days](bug-old-retry.md). If one has it, the fill names that day, so it is a `late_fill`:
it adds its exposure and releases nothing. An entry that missed its day's close does not count, or every order that was sent again after
`day_closed` would have ambiguous fills.

| Option | Result |
|---|---|
| Reject the fill | Not built: the exposure would lack a trade that has happened, until the caller corrects it |
| Require `order_day` from day 2 on | Not built: it breaks every program whose IDs are unique |
| A new reason | Not built: callers already reconcile `late_fill`, and might not know another accepted reason |

**Cost.** A program that reuses order IDs and omits `order_day` has its orders counted twice until they are cancelled or expire. At first
[any request with that ID counted](bug-fill-id-hides-order.md). Days that are no longer kept have [their own fix](bug-dropped-days.md).

**Test.** `EarlierRequestsTest.ambiguousFillReleasesNothing`.
