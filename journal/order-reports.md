# Gateways project their clients' orders from a filtered feed

**Problem.** A FIX client got one report per request, and never learned of a fill, an expiry or another client's cancel. A pending
report had no final one. The reports must be exact through kills, and a gateway's cost must not follow the cluster's rate.

## Where the changes come from

| Option | Why not |
|---|---|
| The risk stage emits each changed order | It keeps neither IDs nor clients as text, and closes the orders of a mass cancel or an end of day in constant time, without visiting one. 20,000,000 expiries would stall the request path. A lost reply also cannot be fetched again |
| The sequencers keep a book of all orders | A second copy of the largest table, on the machines with the least spare memory |
| A gateway asks for the status after each event | The answer is that of a later time, so two fills give two equal totals. It cannot list a mass cancel's orders afterwards |
| A gateway reads the whole feed | 70 MB/s per gateway at 2,000,000 requests/s, and a sequencer serves eight |
| **A sequencer filters its audit record, and the gateway projects the result** | Chosen. The record is durable, resumable and confirmed, and already follows switchovers |

The projection decides nothing, because each record has its decision. It repeats only an order's transitions, and `OrderProjectionTest`
compares it with the real stages after each of 16,000 generated requests. It needed one fact that no decision had: whether an end of
day or a kill switch closes or recalls. A gateway cannot know that setting once the command that set it has left the record, so the decision is now `recalled`.

**The filter.** A fill names an account, not a client, and a client's permission is often `*`. So a Bloom filter has the clients' hashes and
the accounts that have their orders, and a matching order adds its account on the server. A filter by order would be exact, but is too large to send with each request.

## The sequencers' cost

    benchmarks/run-lan 3 4 'benchmarks/run-reports $CLUSTER 400000 8 0 20 200'

The requests' p99 in ms, of every run. The readers share the load's four cores, and the machine's other cores were busy.

| Scan | No reader | 20 readers | 200 readers |
|---|---|---|---|
| One per gateway | 2.9, 2.8, 2.7 | 7.4 | 479 |
| One for all up-to-date gateways | 2.7 | 7.5, 3.4, 10.8 | 248, 62, 225 |
| **And a second for those that lag** | 8.7 | 4.2, 3.7 | 5.8 |

With one shared scan, 200 readers fell behind at their start. Each then scanned by itself, which saturated the sequencer's background core, so they got
33,000 of 400,000 records a second and never caught up. Backfills, and gateways more than 8,000,000 records behind, still scan by themselves.

A waiting gateway also made each reply replica send each round's decisions at once, to each sequencer, although the scan polls only every 2 ms. For gateways, the replicas now
collect them for 2 ms, and a gateway that follows no client asks for none. The two builds differ only in that deferral, and each ran 0, 20, 0 and 20 readers for 5 s after 3 s:

| Deferral | Datagrams that the servers received, in millions: no reader; 20 readers | p99: no reader; 20 readers |
|---|---|---|
| None | 1.70, 1.85; 2.06, 2.02 | 2.6, 3.7; 2.8, 4.4 |
| **2 ms** | 1.70, 1.75; 1.72, 1.68 | 2.7, 2.7; 2.9, 3.9 |

The readers' datagrams are gone. Two runs do not show whether the p99 has gained, and the readers again shared the load's cores.

## What is stored

One ring of events in a mapped file. Each event has its order's whole state, so there is no snapshot: an index of names is rebuilt by one
scan, and when the ring wraps, an open order's record moves to the end. A record changes only an order whose last event precedes it,
so no commit has to span a position and its events. The heap has 16 to 40 bytes per order, and no object.

An offset in the ring is the resume position of FIX sessions and HTTP streams. A vector of sequence numbers would work on any gateway, but
grows with the partitions, and a backfill inserts events behind it.

**A client that is new to a gateway** has older orders. Following every client of `clients/` on every gateway would cost the cluster's rate again. So a
subscription starts at the first logon, and a second reader projects the retained history into a scratch ring, which is then merged. Orders do not
affect each other, so the client trades meanwhile. The scan takes time in proportion to the record; an index by client does not exist.

## One order for answers and events

Reporting everything from the feed would be simplest, but adds its lag to every acknowledgement, and a failed sequencer would pause them. So each decision comes
twice, and the first copy is reported.

- A new order has no earlier change, so its answer leaves at once. So does the cancel of an order that the risk stage calls unchanged.
- Any other answer is held until the events have passed its sequence number, for at most 10 s.
- The session remembers the ExecIDs that are ahead of the events. After a kill it reads them from its own stored messages, so that takes no further write.

## Pending reports

The gateway repeats a request that an outage has left undecided, and keeps it in a file. The first design looked an old order up, and rejected it if it was absent.
That rejection is not durable: a resend through a second gateway could still execute the order. Now an order that is 30 s old is resent with a flag, and the order stage
records `request_expired` under its key unless it has a decision.

## Details at `5c76bcc3`

- Text(58) has the reason. An OrderID is `date-number-ClOrdID` or `date/NAME/ClOrdID`, with 0 for
  an undated order. In a status, a rejection or a repeated decision it is `NONE` if the request named the order only by a replace, or a closed undated one. A decision's
  ExecID(17) is `partition-sequence-history_id`, whose last part changes with a restore or promotion.
- A repeated decision has the original ExecID and PossResend=Y. If the order has changed since, it has ExecType Order
  Status, and the current OrdStatus(39), LeavesQty and CumQty.
- A rejection's OrdStatus is that of the order that it names: 8 if there is none, and A if that is unknown. So
  recognize a rejection by its ExecType.
- OrdStatus 3 is the status `closed`, or in a cancel's rejection that of an OrderID whose date is no longer
  kept. A status request with such an OrderID gets `unknown: day_expired`. So it is for a closed undated order while a
  dated one with its ClOrdID is open.
- A report that states an order's status follows that order's earlier changes. Reports of different orders can overtake each other.
- The cluster keeps an order's symbol and side only while it is open; in a later answer they are `[N/A]` and 7. Where a required
  quantity is no longer kept, it is 0, and Text says `not stored: CumQty(14) AvgPx(6)`. A status request then gets a
  BusinessMessageReject with the status in its Text.

A client that cancels or replaces another's order gets only the pending and the final report of that request.
A closed order stays closed, and keeps its OrdStatus through late fills and busts. Where one request changes many orders, each ExecID ends in `-` and the order's sequence number.
A client's kill switch is reported when its last step has finished, or before an order's late fill. A header repeats the routing fields of the order, or after a restart of the gateway those of the Logon.

### Pending reports

After the Text `pending`, the venue's answer gives the final report. For an order that the gateway does not follow, that is an Order Status report, up to 1 s later.
After `refused` or `unknown`, the report's quantities mean nothing, and the
gateway repeats the request until it is decided, ahead of the session's later requests. After a restart of the gateway it continues at the next Logon, also with a reset.
An order or replace that is still undecided 30 s after its pending report is no longer executed: it gets its earlier decision, or the durable rejection `request_expired`.

### Mass status

Send an OrderMassStatusRequest with MassStatusReqType(585) 7, or 1 with Symbol, and optionally Account and Side. In FIX 4.2, send an OrderStatusRequest with OrderID(37) `*`.
Each open order of the client, and each closed or rejected one that the gateway still has, gets an Order Status report. The list includes every decision before the request, and an order that
changes meanwhile can appear twice. A report with OrderID `NONE` ends it, which has the Text `end of N status reports`, and in 4.4 TotNumReports(911) and LastRptRequested(912).
If the gateway cannot start within 30 s, the answer is a BusinessMessageReject with reason 4.

## Which request an event answers

An event was taken as the answer of the oldest FIX request with its key. But an equal request over HTTP can precede that one, whose answer is then a
repeated decision and needs PossResend(97). A conflicting cancel even got the other's Canceled report.

| Option | Why not |
|---|---|
| Copy the flag from the answer | The event can come first. Its state can also be older than the request |
| Match the record's number in its session | The library does not tell it, and a request's thread would learn it only after the event |
| **The event waits for the result of the request's first attempt** | Chosen. A result is nearly always earlier anyway |

In an overload, a fifth of the time for reports went into events that had overtaken their results, and a cursor per waiting client would add to the load. So the thread's own
cursor waits for up to 20 ms first. After a timeout or a restart, the key still decides, because any attempt may be the original.

## Wrong answers that remain

- **An interrupted kill switch of a client.** Its steps close orders in the order of the risk table's rows, which no record names. The cluster
  would have to continue the steps by itself, or a decision would have to list its orders.
- **A resent cancel without OrderID** finds its order by a query, which prefers the latest date. A second query for the date before that
  would fail once that date is dropped. The remedy is the order's date in the repeated decision, which the index of requests has no room for.
- **Orders before the audit record, or evicted ones.** The risk stage keeps neither an order's ID nor its client as text, so nothing can list them.
