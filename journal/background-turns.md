# Replicas take turns at background work

Snapshots, index flushes and locator merges become due at the same request on all three replicas. So all three machines' disks
and cores were busy at once, although the log and each answer need only two.

| Option | Assessment |
|---|---|
| Each replica cuts runs and checkpoints at other points | Not built: files would differ, and no checkpoint could become stable |
| The leader grants turns | Not built: a protocol for something that needs no agreement |
| **Writes start 0.3 s later per slot** | A checkpoint waits only for the second slot. The third's flush, of 0.6 s, ends before the next run is half full |
| **Merges use a third of the wall clock each** | A large merge takes many seconds, so a fixed delay would not separate them. A wrong clock only loses the gain |

The delay is off while a node is ejected, because the survivors hide nothing and a recovering replica waits for their snapshots.
Both are off when an order replica's writes are urgent.

**The gain in latency has not been measured.** On emulated servers that share one disk, little is to be expected.

Two changes to the index came with it, also not timed alone. Block offsets stay in memory, at 0.05 bytes per ID, so a cold
lookup takes one device read instead of two. The previous day keeps a filter, because each undated request probes that day too.
