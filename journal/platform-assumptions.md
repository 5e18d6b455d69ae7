# Assumptions about Linux, the JDK and QuickFIX/J

The simulator implements what the code assumes about its platform, so it cannot find a wrong assumption.
A model that wrote none of the code read `io.system`, the file protocols and the front ends against the
Linux manual pages and kernel source, the source of JDK 25, and that of QuickFIX/J 2.3.1. A second model later
read the code for memory advice, CPU masks, write-back, preallocation and deletion.

## Mismatches

| Assumption | What the platform does | Resolution |
|---|---|---|
| A failed send loses one datagram to one peer | Datagrams to an unresolved address wait in its ARP queue, and count against the socket's send buffer. Dead machines can block sends to live ones (below) | A full buffer causes [spare sockets](bugs/bug-dead-neighbors.md). `deploy/` has the kernel settings |
| A process that has exited writes nothing | A direct write through io_uring outlives the process and its POSIX locks (below) | A node waits for an `flock` that such a write keeps |
| A file that a restarted process can read is durable | fsync(2): a rename is durable only after a sync of the directory. A replica that was killed between the two reported its checkpoint | The snapshot store syncs its directory when it opens |
| `/dev/shm` lasts until a reboot | logind.conf(5): `RemoveIPC`, on by default, deletes an ordinary user's files at logout. A restarted sequencer then needs both peers | The systemd unit uses a system user |
| Unique nonces make one GMAC key last for ever | NIST SP 800-38D, section 8.3, as quoted by other projects: at most 2^32 tags per key unless the nonce is a deterministic 96 bits. It had 38 bytes | One key per boot, and a 96-bit counter nonce |
| A foreign function call allocates nothing | With `captureCallState`, `SharedUtils.checkCaptureSegment` slices a segment. With escape analysis off, that measured 40 bytes per call, and 0 without the option | Only calls that report `errno` capture it |
| Doubling an array of 256 KB takes microseconds | ZGC puts it on a medium page, and commits all 32 MB in the allocating thread. A loop of 2 MB allocations paused at every 15th: 15 ms, or 120 to 160 ms on memory that the VM had not used | The risk tables keep no such array on the heap |
| Heartbeats end a dead FIX connection | `Session.next` checks nothing if `HeartBtInt` is 0, and `AcceptorIoHandler` refuses a second connection meanwhile | A Logon must request heartbeats |
| A page has 4 KiB | AArch64 kernels can have 16 or 64 KiB, and `madvise` rounds a length up (`PAGE_ALIGN(len_in)`). Discarding a buffer that ends inside such a page would zero the next allocation's start | `MemoryPages` asks for the page size. It was not run on such a kernel |
| A CPU mask concerns only its thread | A child process inherits it, and HotSpot counts the calling thread's mask as the available processors. On a machine with two disks, a node that `chaos` restarted had 6 of 8 cores, which is too few to spin. `demo` was not affected there | Nodes start with the initial mask, and the processors are counted once |
| `parkNanos` pauses for its duration | It returns at once if the thread has a permit, and each job submission grants one. Write pacing and the delay before a repeated read could be skipped | `FileDisk.pause` sleeps |
| Only other processes query a PID file | `FileLockTable` throws for any overlap within one JVM. The class archive's training runs nodes and `status` together, and failed if a node held its lock but did not answer yet | `PidFile` remembers the files that its process owns |
| Only a dead process's write keeps a segment's `flock` | `open` follows the symbolic links of `audit`, which then waited for a running sequencer's lock | Linked files are not awaited |
| `System.out` reports a failed write | `PrintStream` only sets a flag, so `audit > FILE` on a full disk exited with 0 | `audit` checks the flag |
| `O_SYNC` makes a new file durable | fsync(2): not its directory entry. A power loss could remove a client whose password had been printed | `add-client` syncs the directory |
| An acceptor answers a Logon with sequence number 1 | QuickFIX/J's timer can create a heartbeat in between, which takes a number but is not sent ([reported upstream](https://github.com/quickfix-j/quickfixj/issues/902)). The gateway stores no reports, so its gap fill made the client drop its first one. A system test once got no report. 2,298 further logons did not repeat that, but a forced gap did so 40 times of 40 | The application restarts the heartbeat interval first. A test runs the timer at that point |

### The ARP queue

The default of `unres_qlen_bytes` equals the default send buffer. In a network namespace, one socket sent
1,472-byte datagrams in turn to some unused addresses of its subnet and to one live socket, for 1 s.

| `SO_SNDBUF` | Dead addresses | Failed sends to the live socket |
|--:|--:|--:|
| 212,992 | 1 | 0 of 2,304 |
| 212,992 | 2 | 0 of 2,269 |
| 212,992 | 3 | 2,184 of 2,245 |
| 4,194,304 | 3 | 0 of 2,172 |

No cluster test had shown this, because the test machines permit 4 MiB.

### A write after the process's death

A C program submitted a 16 MiB write with `O_DIRECT | O_DSYNC` and killed itself. In five of five attempts,
`waitpid` returned and its POSIX lock was free 12 to 20 ms before the write released the file. On a stalled
device, a restarted sequencer could have acknowledged a frame that the old write then replaced. An `flock`
belongs to the open file description, which the request keeps, and was held until the end.

## Differences that remain

| Assumption | What the platform does | Why it is tolerated |
|---|---|---|
| A read with `RWF_NOWAIT` does not touch the device | It can start readahead | It does not wait for the data, and nobody waits for one replica |
| A library's jar needs no disk | zstd-jni unpacks its native library into `java.io.tmpdir`, and throws if it cannot | It is documented, and happens once per process |
| A slow FIX client is disconnected at once | `IoSessionResponder.disconnect` closes the socket only after a flush | The session ends at once, so its queue stops growing |
| A FIX message takes little time | For a SequenceReset, `dequeueMessagesUpTo` loops from 1 to `NewSeqNo` | It needs a login, and occupies only that session's thread |
| An HTTP connection has a timeout | `maxRspTime` is unlimited, so a client that never reads keeps its connection | The number of connections is bounded |
| A deleted file returns whole, or not at all, after a power loss | `GradualDeleter` truncates it without syncing the directory, so only the file system's journal orders the two | Nothing needs the file any more, and readers check lengths and checksums |

## Confirmed

| Assumption | Source |
|---|---|
| `O_DSYNC` and `fdatasync` cover the file's length | open(2), fsync(2) |
| A rename replaces its target atomically | rename(2) |
| Closing any descriptor releases the process's POSIX locks on the file; `DirectoryLock` and `PidFile` avoid that | fcntl(2) |
| A write lease is granted only to a file's sole handle, so gradual deletion never truncates an open file | `check_conflicting_open` |
| `sync_file_range` takes a read-only descriptor, and consumes a write error only for that descriptor | `fs/sync.c`, `errseq_check_and_advance` |
| A direct channel needs aligned addresses and lengths, so the verifier reads a file's end through the page cache | `IOUtil` |
| A short or empty result of `RWF_NOWAIT` is not the end of the file; the code repeats the read on a worker | readv(2) |
| The kernel doubles socket buffer sizes, and caps them by `rmem_max` and `wmem_max` | socket(7) |
| `UDP_GRO` reports the segment length as an `int` | `udp_cmsg_recv` |
| Segmentation fails as a whole beyond the MTU or the segment limit, and on older kernels without checksum offload; the code then sends singly | `udp_send_skb` |
| `nice` affects one thread | getpriority(2) |
| `ConnectException` also stands for `ETIMEDOUT`, but the 1.5 s connect timeout comes first, so a probe sees only refusals | The JDK's native socket error mapping |
| The HTTP server's five properties exist, and `maxReqTime` is in seconds | `ServerConfig`, `ServerImpl` |
| QuickFIX/J binds and resets a session before it asks the application, and queues without limit behind a gap; filters guard both | `AcceptorIoHandler`, `Session.nextLogon`, `SessionState` |
| `Session.send` does not wait for the socket, and queue watermarks suspend reading | `IoSessionResponder`, `QueueTrackers` |
