# A lossy node stayed active on a machine with several slots

**Found by** an independent tester (a model). On four hosts, the first runs `sequencer-1`, `order-2` and `risk-3`. With 1% loss there, `order-2` was not ejected in 60 s.

**Cause.** The detector took a slot number for a machine. The control traffic for `order-2`, between slots 1 and 3, included its own machine's, so its loss looked general.

**Fix.** For each group, `MachineSlots` names every machine by one of that group's slots, and the sums use those. Sums per pair of machines were rejected:
with 12 machines, most pairs have too little traffic to show general loss.

**Cost.** Four sets of background sums instead of one. A move counts after up to 1 s.

**Test.** `LossMatrixTest.attributesLossOfEachMachineOfAPlacementToItsNodes`.
