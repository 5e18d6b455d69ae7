# Assumed days and unchecked report fields

## The day of an undecided result

A deposit of day 1 is resent undated on day 2, and its `ambiguous_day` is lost. The `unknown` result
named day 2, the docs of `4346c72` say to retry with that day, and a dated request does not search
the previous day. So the deposit was credited twice. HTTP and FIX name no day without a decision.

| Option | Result |
|---|---|
| Tell callers to resend unchanged | The first attempt at a fix. Existing programs stay exposed |
| Return day 0 | Not built: after one close the retry gets `ambiguous_day` instead of its decision, and after two it is executed again |
| Remember the attempt in the `Request` | Not built: it is lost in a result file, or when the caller builds a new `Request` |
| Return -N, and send the retry with the undated flag | Not built: if the close overtakes the retry, an accepted deposit is reported as rejected, and an old program may enter it under a new ID |
| **Return -N, and log -N** | The order stage treats it as undated while day N is open, and as dated afterwards |

"Dated afterwards" was not enough. A gateway can assume day N after it has closed, while another gateway gets the same
request accepted on day N + 1. The retry then got `day_closed`. It now searches day N + 1 too.

The log needed no new field: -N has both top bits set, and the undated flag only the highest.
The load generator resubmits with the result's day, so the simulator runs this path under faults.

## FIX reports

A status report for a closed order echoed the request's Symbol and Side. A search for that kind found
three more: the rejection of a duplicate ID mixed the existing order's status with the new request's
fields, every Canceled report had CumQty 0, and a clock error rejected an order that the previous day had accepted.

| Option for a cancel's CumQty | Result |
|---|---|
| A status query behind each cancel | Not built: it doubles their number, and reads a file for an old order |
| **The acceptance carries the fill totals** | 16 bytes more, only if the order has fills. Only a resend needs the query |

A marked resend got the previous day's decision if its TransactTime was up to 2 minutes into the new day, the
largest permitted clock error. So a lost order that reused yesterday's ID and values was reported as New. The
gateway now subtracts the request's age (SendingTime minus TransactTime) from its arrival time. That is the latest time at which
it can have been created, whatever the client's clock shows. The first fix took a lag under 2 s for transit time, which left
the same error for those 2 s. The cost: a true resend gets `ambiguous_day` if it was created within its transit time of the close.

Keeping the fields of closed orders would take memory for every order of two days. The reports use FIX's
values for "no symbol" and "undisclosed" instead.
