# A fill released nothing, because an earlier fill had had its order's ID

**Found by** an independent tester (a model).

**How it showed.** Order IDs were unique and ascending, and one equalled the ID of a fill of the day before. Its own fill, without
`order_day`, was a `late_fill`, and the order stayed open.

**Cause.** The [check for ambiguous fills](bug-ambiguous-fill.md) counted every entry of a closed day, because entries had no type.

**Fix.** An order's entry has the unused value of the side tag. A bit of the fingerprint would have cost no disk, but doubled the chance
of missing a conflict.

**What remains.** An older release's entry keeps only a keyed hash of its type and values, so nothing shows that it is no order.
Its ID stays ambiguous: releasing the exposure could commit more than the balance.

**Cost.** An order without a client takes 8 more bytes of disk per order replica, as one with a client already did.

**Tests.** `EarlierRequestsTest.onlyAnOrderOfAClosedDayMakesAFillAmbiguous`. `depositFromBeforeAnUpgradeMakesNoFillAmbiguous` is
expected to fail. `partition_model.py` had the product's mistake, and now demands the release.

**Also open.** The next tester found the same effect after an order that got `id_conflict`, which the archive keeps as the first order with its ID.
Archiving a conflict only under the key of its values released the order, but failed an assertion about a later retry, for an untraced cause, and was
undone. `conflictingOrderOfAClosedDayMakesNoFillAmbiguous` is expected to fail.
