# The HTTP server

## Problem

The hand-written server had a virtual thread per request, read the client's file for each, and departed from RFC 9110 and 9112:
no HEAD, no check of Host, and 400 instead of 431. It reached 20,000 requests/s on 2 cores.

## Candidates

Each answered a POST with a fixed decision: 1,000 connections, 50,000/s, 2 cores of a busy machine, one run each. The programs are
not committed. The generator's one core limited the rate, so the CPU time is the useful figure.

| Server | Requests/s | p99, ms | CPU per request, us: user, kernel | Resident MB | Jars, MB |
|---|--:|--:|---|--:|--:|
| The limit: NIO that parses nothing | 50,000 | 5 | 2.9, 7.7 | 82 | |
| Netty 4.2.21, NIO | 50,000 | 20 | 10.2, 7.6 | 126 | 3.5 |
| Undertow 2.4.4 | 49,900 | 14 | 14.0, 8.4 | 129 | 3.6 |
| Jetty 12.1.15 | 40,500 | 1,979 | 16.7, 10.0 | 333 | 2.3 |

Netty was chosen. It leaves four things to its user, which are ours:

- Host, the version and unknown transfer codings (`RequestAssembler`).
- Timeouts and a graceful close (`HttpConnection`).
- Pipelining. Its decoder decodes everything that it has read, and reads on by itself even with `autoRead` off. `PausingDecoder`
  stops between requests.
- The limit on connections, which is shared with FIX.

Its jars are appended to the class path only for the `gateway` command, so the nodes' class path and class data archive are unchanged.

FIX keeps its own sockets. With Netty's event loops beside the polling thread, two cores would have three busy threads; see
[the capacity](gateway-capacity.md).

## Warm-up

A gateway that takes over another's clients is cold. In the first 3 s at 15,000/s on 2 shared cores, the p99 was 2,721 and 2,452 ms.
After 2 s of private traffic it was 286 and 278 ms; the runs alternated. The start takes those 2 s longer.
