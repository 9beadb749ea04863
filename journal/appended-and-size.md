# Two readers that mixed versions: `follow` and DuckDB

## `follow`

It went on from the length that it had read. Once a colleague had lengthened an earlier row, it handed out the end of the last row again, such as `,cake,4500`.

| Option | Outcome |
|---|---|
| Map the old end to its new offset | The table of extents allows that only for a splice in a large file. Near the end, and in `replace`, bytes move between chunks. A watcher also skips versions |
| Fail unless everything before the old end is unchanged | It needs a hash for every extent in every version, or the whole file again when a pointer leads to a new key. It also ends on an overwrite that moved nothing |
| Compare the last 32 KiB | Fooled by a file of identical lines |
| That, and the place among the chunks of the byte before them. Chosen | A splice further up shifts the places, and a nearer one shows in the bytes. Both are in the device's cache |

`tests/simulation/test_follow.py` amends a row in 18 ways. Each gave wrong bytes or none before, and now gives an error. What is left: `replace` with content that
ends in the same 32 KiB at the same place is taken for an append, since nothing tells it from one.

## DuckDB

A file system that logged its calls showed what DuckDB 2.0.1 does in one query.

| Format | Calls |
|---|---|
| CSV | `open`, `size(path)`, reads up to that size, `close` |
| Parquet | `open`, `size(path)`, reads the footer, `close`. Then twice `open` and `size(path)`, in another thread, and reads the rows |
| JSON | `open`, `size(path)`, a sample, `close`. Then `open`, `size(path)`, and a third `open` from which it reads that many bytes |

| Option | Outcome |
|---|---|
| `size` gives the size of an open file | A program that holds a file open and polls its size would never see it grow |
| `size` fails if an open file's differs | Breaks the same program, and fails queries on a ledger that is only appended to |
| A file that was just opened, and of which nothing has been seen, moves to the version that `size` reports. Chosen | Both answers are true, and CSV gets one version |

Parquet and JSON join what they read from several `open` calls. Nothing tells the file system where a query begins or ends, so to give those calls one version it would have to
guess by the clock, and hand other callers an old version meanwhile. The manual says to give DuckDB an open file, which it reads as one version.
