# A broker's requests through FIX, HTTP, the audit and the router

## OrderID through replaces

FIX names a replaced order by its latest ClOrdID, and expects one OrderID for the chain. The cluster keeps IDs only as hashes, and a
gateway keeps nothing per order.

| Option | Verdict |
|---|---|
| A new OrderID with each replace | Stateless, and 37 and 41 can still be compared. But many engines keep the first OrderID |
| OrigClOrdID names the order, and OrderID is repeated | A correct client whose IDs start again each day could cancel another date's order |
| OrderID names the order, and OrigClOrdID is repeated | Chosen. Only a client whose two fields contradict each other is harmed. That was a rejection before |
| A cache from a replace's ID to the order's | Gateways would answer differently. Unsolicited reports need such state anyway, so it belongs with them |

Without an OrderID, a request that names a replace gets `NONE`. Deriving one from the replace's ID was tried on paper: it is no longer a
name after the next replace. A name can contain hyphens, so its OrderID has slashes.

## Two wrong reports

- `possible_duplicate` described its own rejected entry, because an undated query finds the latest date. A flagged status query now
  searches the previous kept date. The first fix said "closed" once that date was dropped; the simulator's checker failed on it, and it
  was wrong for a good-till-cancelled order. The status is now unknown.
- A resent cancel could describe a closed undated order, which an undated query prefers. That order is now never stated. Storing the
  order's date with each cancel's decision would be exact, but the reply stage has one byte per request. What remains needs a client
  that uses an ID with a later date first.

## Rows for a gateway's own rejections

Logging each at once would let one client with a bad field fill the audit record at 100 to 255 bytes a message, and would lose exactly
the orders that an outage refuses. `RejectionRecorder` queues them per client, and logs 2,000 a second in turn. Beyond its bounds it logs a
count. The rows have no identity, so one that times out is logged again rather than lost.

## The router's restart

| Option | Verdict |
|---|---|
| Save the position before the oldest open order, and replay | A good-till-cancelled order holds the position beyond the feed's retention |
| The router stores its book with the position | It duplicates what every real exchange has |
| The exchange survives, ignores repeated events, and repeats unacknowledged reports | Chosen. The router keeps only its position |

An order's reports are submitted one after the other, because a resent fill could otherwise follow its cancel.

## Timings

80,000 named cash accounts with 5 positions and 5 orders each, and one with 5,000 positions and 10,000 orders. The machine was
overloaded by other work, so the times are several times those of a quiet one.

| Operation | Small | Large |
|---|---|---|
| List orders over HTTP | 5 in 18 ms | 10,000 in 9.3 s: 3,334 queries, one after the other |
| List positions | 5 in 6 ms | 5,000 in 2.4 s |
| Set reference prices | 1 in 8.8 ms | 400 in 7.4 ms |
| Reject orders in the gateway | | 5,000 in 5.7 s from one Python connection, with 5,000 audit rows |
| `audit --account` among 975,000 rows | 2.5 s | |
| `audit` of 975,000 rows, CPU seconds | | 10.0, 10.1, 10.9; then 9.3, 8.2, 9.5 |
| `accounts` with 405,000 positions, CPU seconds | | 7.7, 7.7, 8.7; then 7.1, 5.7, 7.7 |

The second figures are with a CSV writer of our own, and a test of the first letters before each spreadsheet pattern. Commons CSV and the
patterns were 27% and 30% of the main thread's samples, but the CPU time, which includes the compiler's, fell only by 13%. They were not timed
apart. That is too little to give up a library, so only the test stays. The lists are bound by the cluster's page of 255 bytes, which has since been packed to hold 9 orders instead of 3.
