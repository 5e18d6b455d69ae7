# Lists of open orders read ranges concurrently

**Problem.** A page is one record of 255 bytes, which holds three to nine orders, and each page needed the previous one's cursor. 50,000 orders took 32 s.

| Option | Round trips for 9,000 orders at three per page | Result |
|---|--:|---|
| One cursor | 3,000 | Before |
| Speculative cursors at a quarter of a page's span, accepted while contiguous | About 330, by a model | Four times the queries, and no change of the cluster |
| Up to 64 ranges of the table, halved as their pages return | Under 90, in `OpenOrderReaderTest` | Chosen |

A table that shrinks moves rows to lower ordinals, so a row can move from an unread range into a finished one. A cursor therefore has the count of dropped rows.
If that has changed by the end, the list is read again with one cursor. Ranges are divided only where pages are dense, because a sparse page searches 131,072 tags.

**IDs.** The risk stage has only a keyed hash of an ID. Storing the text would add up to 64 bytes to each of 20,000,000 rows, and a cache miss to each order.
The audit record has it, but not for an order older than the retention, and the library has no feed key. So `orders` and library users join the feed with `OrderIdReader`.
A gateway already follows its clients' orders, so `ids=true` joins the list with those. It is optional because it subscribes the client, which costs every later order an event.
