# Traffic like a real day

## Problem

The standard profile's cancels stop at an age of 3,000,000 requests, exactly where the order stage of 4346c72 began
to read its disk. It also had no storm, no silence, and only three request types.

## Storms without state

Each request is a pure function of the seed and its number, so that senders and checker store none. A generator
that remembers open orders and cancels them on demand would have lost that, and its traffic would depend on the
answers. Instead a storm is a permutation: some slots of each block of 100 keys move to the end of a cycle. The same
mechanism defers cancels and retries, and the checker needed no change.

Silence is a phase with rate 0. Stretching the schedule instead would have changed the run's length.

`cold-retries` repeats only the one repeatable ID per 100 requests, because the checker stores 9 bytes for each. A run of
10,000,000 requests thus has 50,000 old IDs. They stay cold only if the page cache is limited or evicted.

## The model

Its rules for fills, settlements, withdrawals, mass cancels, clients and undated requests were written from the
specification, without reading the stages. The two agreed in the first simulator run.

- A mass cancel raises a counter of its account, and an order is open only if it has the current value. A list of
  orders per account would have cost the standard profile a cache miss per order.
- An undated ID can be decided on several days, so the retry checker keeps one identity per day for it.
- A named client conflicts with another, but both match an unnamed one. That relation is not transitive, and the checker
  does not know which attempt came first. So each ID has either unnamed retries or retries by a second client.

A test pins a hash of the standard profile's requests, computed with the jars of 4346c72.
