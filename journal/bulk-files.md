# Large request files and exports

**Problem.** A start-of-day load has 150,000,000 rows, and `replay` parsed and validated them on one thread. The exports had never been timed at size.

All figures are single runs with 20,000,000 rows (5,000,000 cash accounts, each with a balance and two positions; 1.15 GB). The 12 nodes and the command
shared 16 cores of a 32-core VM whose load average was 30 to 110, so they are lower bounds, and differences under 15% are noise.

## replay

| Change | Validation, rows/s | Sending, rows/s |
|---|--:|--:|
| Chunks of lines on 12 threads, and no regular expression for two adjacent numbers | 3,200,000 | 1,300,000 |
| The spool holds encoded requests, and results are formatted as bytes | 2,800,000 to 3,100,000, now with the encoding | 1,300,000 to 1,400,000 |
| The same, with the cluster's files in memory | 2,900,000 | 1,500,000 |
| The JIT's default inlining and trap limits. Not adopted: `load.options` needs the others for failovers | 4,100,000 | 1,200,000 |

A chunk is parsed as if it started with a row. One that fails is parsed again in order, which gives the true line number, and is joined with the next if it ends within quotes.
That avoids a second scanner for quotes.

The guess that the sender limited the rate was wrong: removing 45% of its samples changed little. A request spent 5 ms until the order stage and 4 ms until the risk stage,
whose long cycles were computation for 2 s in 5, and the sessions' windows then set the rate. The whole command took 26 to 31 s, of which 5 to 6 s are the warm-up, in 1.1 GB.
At these rates 150,000,000 rows take about 160 s. Validation must precede sending, so it costs a third of that.

## Exports

The four commands ran at once.

| Command | Before | After | Change |
|---|---|---|---|
| `accounts --positions` | 43 s, over 5 GB | 18 s, 1.9 GB | The risk stage visits in ID order, so rows are written as they come |
| `audit` | 53 s | 27 s | Commons CSV gets only the texts that may need quotes. That alone saved 21% of the CPU time in a direct comparison |
| `follow` | 45 s, over 5 GB | 25 s, 0.16 GB | See below |
| `backup` | 16 s | 17 s | None. A repetition took under 4 s |

The first subscriber for [splits](split-routing.md) collected each read's events in a list. They survived young collections, and the serial collector
grows the old generation instead of collecting it. Now a single partition's events go straight to the handler, and several partitions' in batches of 512.

## Rates at `5c76bcc3`

On 16 cores shared with the nodes, `replay` validates about 3,000,000 rows/s and sends 1,300,000. On one core, `audit` exports about 700,000 rows/s, and searches
3,800,000 requests/s with `--account`. `accounts` writes about 1,000,000 rows/s.

## Ambiguous values at `5c76bcc3`

A file may be as a spreadsheet saves it: UTF-8 or UTF-16, separated by commas, tabs or semicolons, with title rows, and
with any column order and letter case of headers and keywords. Numbers such as `5.00000E+03` and `"1,250,000.75"` are
accepted. One that may be rounded or ambiguous, such as `1.23E+06` or `"1,234"`, is an error: with an exponent, the
digits must reach an integer's units and money's fourth decimal, or else reach the cents and end in 00. An ID that looks like a
reformatted number, such as `1.23457E+11`, `1234.0`, `1 234` or `'123`, is an error too, unless you pass `--exact-ids`. With
semicolons, a number may have a decimal comma, as in `1.250,00`. With semicolons or tabs, `5.000` is ambiguous, also as an ID. With commas, a row is an error
if it is also valid with unquoted neighbours joined into one number, as `1,250.00` is under `amount,note`. Quote the first
of them if they are two values.
A quoted field must not contain a line that looks like a request. Spaces around an ID are part of it, unless the header has such spaces too.

## A library parses the rows

FastCSV replaced the hand-written splitter that Commons CSV's slowness had caused. Validating 2,000,000 orders took 2,590 to 2,810 ns of CPU time per row before, and
2,790 to 2,990 ns after, in four passes each on an overloaded VM. FastCSV accepts an unclosed quote at the end of its text, which would hide every later row, so
`CsvReader` appends a marker line that only such a field swallows.
