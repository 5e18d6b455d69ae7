# Keeping tools from harming a live cluster

## Problem

On 4346c72, `bench` deposited billions into a live cluster's accounts, also from a copy of its directory.
`bench` and `replay` fenced the running gateways. A file's `multiplier` column was dropped silently.

## Test clusters

A key in `cluster.toml` alone is no guard: a copy of the file can be edited. So the first leader logs the flag,
and each session status shows the logged value. The library checks it before it opens a session, because
`bench --take-over` would otherwise fence the live gateways first and fail afterwards.

## Is the holder of a gateway ID running?

| Option | Assessment |
|---|---|
| The session is open in the log | A killed process leaves it open forever |
| Sessions expire | A paused production gateway would be fenced without any successor |
| The leader reports the time since the holder's last message | Wrong after each leader change, and after a pause of the leader |
| **The leader counts the holder's messages, and the newcomer watches the count** | Chosen. Needs no clock agreement and no log record |

A growing count proves a running holder within one probe interval. A closed session costs nothing. The open is a compare-and-set on the observed session.

At first, 2 s of silence counted as an exit, which fenced a paused gateway. Now the status also has the holder's address,
and after those 2 s the newcomer tries to bind it:

| The port is | Conclusion |
|---|---|
| Free | The holder has exited |
| Bound at four probes | It runs. If another socket has drawn the same port since, the tool refuses needlessly, which is safe |
| On another machine | Unknown. The tool warns, and fences after 30 s of silence: a gateway whose machine is dead must be no obstacle |

A lock file would cover only processes with the same cluster directory. A datagram to the holder's port would show an exit on another machine
by its ICMP error, but a firewall that rejects it gives the same error for a running holder. Neither was built.

## Request files

An unknown column is an error only where it has a value, so the empty columns that spreadsheets add are harmless.

Accepting every exponent would have added a wrong answer: a spreadsheet saves 123456789012 as `1.23457E+11`. So a
number with five or more significant digits whose exponent supplies further ones is an error.

`replay` refused rows as `overloaded` because the library does so while a timed-out request is unanswered, and
because it shortens the queue delay limit while the queue grows. `replay` now keeps such a row and offers it again.

## Retrying an undated request

The first advice after `unknown` was to retry with the result's trading day. That is unsafe if the lost answer
was `ambiguous_day`: the dated retry would execute yesterday's deposit again. Sending the request unchanged is safe
in every case, so `submit` and the docs say that. Only an ID that `submit` generated is retried with its day.
