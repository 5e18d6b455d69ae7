# The fleet

## Questions

1. What do latency, the highest rate and the three failures look like on the largest number of one-core servers that is available? `202164c2` had a p99 of 81 ms
   at 400,000 requests/s on 500 machines, and its limit was not found. Only the whole fleet has a gateway that talks to hundreds of partitions, and the slowest of hundreds of machines.
2. Before that: how long does a one-core server take to rejoin after a power loss, what delays requests then, and what limits its rate? Four partitions with the fleet's 50 gateways answer that.
