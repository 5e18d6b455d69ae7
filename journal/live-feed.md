# The live path of the feed

## Problem

A decision should reach a subscriber within 1 ms of its gateway, at p99. It took 2.5 to 5.2 ms, although the median was 0.35 ms.

A temporary build stamped each hop, on three emulated 4-core servers at 400,000 requests/s. The cells are the range over
28 windows of 2 s in four runs, in ms. Half of the windows had a backup running.

| Hop | p50 | p99 |
|---|--:|--:|
| From the gateway's result until the sequencer has joined the entry: at the leader | 0.03 to 0.05 | 0.3 to 0.4 |
| The same, at a follower | 0 to 0.02 | 0.2 to 3.3 |
| Until the connection's thread has signed a response | 0.08 to 0.20 | 1.4 to 4.9 |
| Until the subscriber has verified it | 0.11 to 0.17 | 0.6 to 3.7 |
| Until its handler has the event | 0.02 | 0.1 to 0.4 |

The connection's thread ran for 0.21 to 0.28 of the time, and waited for a core for another 0.33 to 0.47. Each response woke it
twice, on cores that belong to polling threads.

## Options

| Option | Result |
|---|---|
| Keep the authenticators, instead of deriving a key per message | The thread's CPU fell from 0.28 and 0.24 cores to 0.21 and 0.23. The lag stayed |
| Datagrams from the sequencer or the reply replicas | Not built: it needs its own flow control and repair, and an open port at the subscriber |
| **The polling thread writes to the subscriber's TCP connection** | No thread has to wake. A full socket ends the stream, so a slow subscriber costs nothing |
