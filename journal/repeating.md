# Repeating an edit exactly once

## The problem

After "outcome unknown" the guide said to look, and to repeat the append if it was not there. But an edit that lies on
three servers is passed over by a reader who hears all ten, and built on by a writer who hears seven. 14 ledgers of 36
had the payment twice. `if_version` made the repeat safe, but its conflict does not say whose edit came first. The tags
that make a save's own retries safe die with the process.

## Options

| Way | Why not |
|---|---|
| Append unless the bytes are already there | Only for appends, and two equal payments count as one |
| Keep the attempt's tags in the device folder | Only that device can repeat, a restored folder doubles the edit, and the tag leaves the header after twelve other writers |
| Any key, the latest 64 in the header | A busy ledger forgets a key in seconds, and cannot tell a forgotten one from a new one |
| Any key, with old ones in a second file | A round trip more, a file to delete, move and unshare along with the first, and a silent double wherever it is lost |
| **A name and a number, the last for each name in the header** | Chosen. The program has to count |

The last is how Raft's client sessions and Kafka's producers work. It needs nothing of servers or of the device, and 0.3.0
devices copy the section along. It costs 20 bytes of header for each name, and nothing in files that do not use it. These
were weighed, not measured.

Numbers may have no gaps. With gaps, a lower number could be an edit that was skipped, and "already applied" would be a
guess. And a file that has lost its record, as a copy has, then gives an error for every number but 1.

At first the record was also lost by `unshare`, and when an editor saved the file by renaming. An independent check found
that `till:1` was then applied twice, and that every later number failed for ever. Names had been hashed with the read
key, so the record could not move. They are now hashed with a salt that goes along. An heir with a record of its own
keeps that: merging by the higher number would silently skip the edits of a program that counts for the new file.

A 65th name is refused. Dropping the oldest would let its first edit be applied again.

## Counts and renames, as of 0.8.0

A rename over a file that has [`once` counts](../docs/api.md#repeating-an-edit) is refused, since a repeated edit could then apply twice.

An edit numbered 1 that comes by name first lists each directory on its path, and signs each row on it. It is refused if that name's former file may have it: a renamed file remembers its last 16 names,
and a directory the last 256 such edits whose files or directories were moved out of it. For edits that came by cap, a move reads up to 64 entries of its tree and notes their counts.
If there are more, or one cannot be read, every edit numbered 1 through the old name is refused. A directory keeps its last 24 notes.
