# The FIX order layer under the identity rule

## Problem

A FIX message names no trading day. The gateway used to derive one from three clocks: it measured each client's clock with
TestRequests, searched up to three days per request, and held requests behind such searches. That took 900 lines in five
classes, 1,200 lines of tests, a per-client option, and still left known issues. Separately, a resend of a filled order was
reported as New, a cancel without Account called a live order rejected, and a rejection repeated `44=50,51`, so QuickFIX/J
dropped it.

## Design

The date is `TradingCalendar.findDay(TransactTime)`. Logged boundaries never change, so the key is a function of the
message. A request is submitted once, on arrival, and one stateless `OrderApplication` serves all sessions.

| Question | Options | Choice |
|---|---|---|
| The state in a repeated decision | Carry it in the cluster's reply to every duplicate; or query it | A query. A duplicate's reply is one sequence number, and the risk stage does not see duplicates |
| The order of reports while such a query runs | A queue per session and partition, as before; no order; or send the query right behind a flagged resend | The last. The library returns results in order, so no queue is needed, which matters for 10,000 sessions. It doubles the records of flagged resends only |
| ExecType of a repeated acceptance | Always Order Status, as FIX suggests; or New while that is still true | New while true, so a client that lost the first report gets exactly that report |
| The date in OrderID | Drop it, since an open order's ID is unique; date the cancel by it, as before; or pass it as `order_day` | `order_day`. Without a date, yesterday's OrderID would cancel today's order with the same ClOrdID. Dating the cancel by it fails with `day_expired` for an old open order. The price is the order's date in a cancel's reply. It was first only an upper bound, and an old day number counted as none, so after an upgrade an old OrderID cancelled a later order. It now matches exactly, and a day number N travels as the epoch day N. The last date stands for an undated order |
| A malformed number | A session-level Reject; or a rejection without the field | The second, because engines pass only that to the application |
| A cancel that names no account | OrderCancelReject with a guessed status; or BusinessMessageReject | The second, which has no OrdStatus |

The fuzzer of well-framed messages had skipped QuickFIX/J's dictionary, with the comment that rejections repeat invalid
values. It now validates every report.

## The example router

It sent every effective order of the feed, so a first start, or one after a long stop, routed orders that later events had
closed. Starting at the end of the feed would fix only the first case, and skip open orders. It now queries each order before
sending it, which costs one query per order and one round trip per poll. A fill has its own key space and the exchange's
date, so the search of old fills and the suffixes against ID conflicts are gone.

Its test then found that an operator's `EndOfDay` record always had the date 0.

## Checks

`--scenario fix` runs three real FIX front ends in the simulator. The client's and the gateways' clocks are wrong by up to ten
days and step, gateways pause and crash, and the cluster's clocks cross boundaries in both directions. Three mutations:

| Mutation | Seeds that failed, of 3 |
|---|--:|
| The date is the current one instead of TransactTime's | 3 |
| A repeated acceptance is reported without a status query | 3 |
| A cancel's OrderID has the cancel's date | 0 at first. With a check that every OrderID names an accepted order: 4 of 6 |

Writing that checker showed one more wrong OrderID: a repeated cancel of a forgotten order used the cancel's own date, which
can name a later, open order. It now has `NONE`. The Python check found the same for an order that had been rejected as
`id_in_use` before the cancel, and which the status query returns first.

The Python check lost its three ways of dating a row, and `day_unproven`. It used `end-of-day` to change the day; it now moves
all clocks to just before the scheduled boundary, and reads the exact sequence number of the change from `status`. Inferring
that number from the rows was rejected: a model that advances when a row contradicts it cannot find a late change.
