# The main job on separate machines

## Questions

Emulated servers share one kernel, one disk and a network with a round trip of 30 us. They cannot answer:

1. Is the p50 at 400,000 requests/s on three 8-core machines within 1.3 times that of a probe that only moves and syncs the same bytes? `202164c2` had 6.6 to 15 ms.
2. Rounds are now shorter, and were tuned where a datagram is cheap. Does that cost more than it gains where the network is tunnelled through the machines' own cores?
3. Do three one-core machines hold the 150,000/s and the p50 of 6 ms that their emulation holds? A fleet is made of those.

The smallest cluster for that is three servers and one load machine of each size.
