# The model of the trading rules

## Problem

The risk stage grew from 7 request types to 16, with 9 controls, and a wrong rule is the same on all replicas. The checker of `bench` had one bit per open
order, and recomputed all else from the seed. That cannot hold a replace, a partial fill of a short sale, or a request that no generator has made.

## Design

`BrokerModel` was written from `docs/reference/trading.md` by an author (a model) who never read the stage. It takes plain values, so one model serves three checks:

| Check | Sees | Does not check |
|---|---|---|
| `bench` | Its own requests and reference prices, by sequence number | Limits that depend on a batch's time, which its setup makes unreachable |
| Every simulation | Every logged record with its time, and the risk stage's answers to queries | |
| `simulate --stages` | The same, without a cluster, with snapshots reloaded about 10 times a seed | Faults |

Whole quantities and prices take a `long` shortcut, and all else is a `BigDecimal`, so the model shares none of the stage's 128-bit arithmetic. A fill is applied with exact
operations and undone if one overflows, where the stage checks first.

The generator reads the model to name open orders. Each seed drops a fifth of the kinds of requests, and draws its own weights and ranges. Ranges as small as 1 to 2 meet
limits exactly without aiming at them. In 1,000 seeds the rarest rejection, `id_in_use` of a credit account's replace, occurred in 11.

## What it found

| Found by | Difference | Outcome |
|---|---|---|
| Reading the page | A short sale without a reference price was valued at its limit, so 1,000,000 at 0.01 passed | Rejected now |
| Reading the page | A bust of a sell that had gone short left the short position and its collateral | It covers first |
| 1.5% of the seeds | A bust during a pending replace reopened more than the order's quantity: 5 of an order of 2 | Fixed |
| 7% of the seeds | Near 64 bits the stage answers `overflow` or `price_collar` although the exact result fits | Safe, and documented |
| 1 of 500 seeds under faults | A clock that steps back may or may not revive a window of duplicates | Unspecified |
| 1 of 100 seeds | A late fill with a wrong symbol counts in the status of the order that it names | Fixed |

Matching the stage's overflows rule by rule was tried and dropped: each rule revealed another intermediate result, and copying them ends the independence. The checker instead accepts
those two rejections if an operand or value exceeds 2,000,000,000,000, counts them as `unchecked`, and goes on checking that they changed nothing.

## The brokerage traffic

It stays open loop, so the venue also answers orders that were rejected. Its accounts, portfolios and instruments do not depend on the seed: accounts cannot be deleted, so new names in each
run would fill the table in the second. A run instead resets every position that it can touch, about 900,000 requests for 60,000 accounts.

5% of its requests first got `insufficient_funds`. Two guesses that the accounts needed more cash gained nothing. The orders that were meant to be unaffordable, 1,000,000 shares,
were affordable for the busiest accounts, and nothing cancelled them.

On `benchmarks/run-lan 3 4` at 400,000/s, with 8 measured seconds each, in turn on one cluster of a busy host, at 7c189764:

| Traffic | p50, ms | p99, ms |
|---|---|---|
| `standard` | 1.19, 1.01, 1.05 | 13.9, 5.7, 3.4 |
| `brokerage` | 3.52, 2.52, 3.00 | 9.5, 17.8, 7.7 |

The tail is mostly the host's, but the median shows that the target of 1.25 times the standard p99 is missed there. An earlier run of `StageBenchmark` had the risk stage at three times its standard cost.
