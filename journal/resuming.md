# Repeating an interrupted upload

## The problem

Servers kept an upload's parts for 20 idle minutes, but only the process that had sent them could use them. A new one
sealed under fresh salts, had another session id and, for a new file, another key. So it sent everything again.

## Result

200 MiB of random data on a local grid of ten, stopped by Ctrl-C once every server had 180 parts. The bytes are those of
all requests, counted by `tests/cluster/metered.py`, and the content was compared after each repeat.

| Command | Bytes sent |
|---|---|
| One whole upload, which is what a repeat used to cost | 756.6 MB |
| Repeat of `put` or `cp` to a new name, or of `put` with no name | 80.7 MB |
| Repeat of `put` over an existing file | 81.2 MB |

The 20 missing parts are 75.5 MB. The first part, which is sent again, is 3.8 MB, and most of the rest is proofs.

`bench/bulk.py --size 1G`, run alternately on a shared machine of 32 cores, uploaded at 121, 134 and 166 MB/s with random
salts, and at 132, 134 and 121 MB/s with derived ones. That noise would hide a cost of several percent.

## Options

Only the chosen ones were built.

| Need | Option | Verdict |
|---|---|---|
| The same records | Keep the spool on disk | It would leave more than the file's size behind after every interruption |
| | Keep a random seed, and derive salts from it and the position | A changed source would seal two plaintexts under one salt |
| | Derive them from a writer's secret, the base, the position and the run's hash | Chosen. It needs no state. It takes 0.8 ms of CPU per MiB, beside 5.6 ms for sealing and coding (on a busy machine) |
| Finding the parts | Use the old session id again | Exactly-once saving rests on one session being one process |
| | Take over an upload with the same root | One changed byte in the source would lose every part |
| | Take over the same device's upload whose connection has closed | Chosen. Proofs decide which parts count |
| Learning which parts | Ask first, or try each as a reuse until one fails | Every first upload would pay a round trip |
| | List them in the reply to the first part | Chosen. A repeat pays one part instead |
| The same key | Derive it from the destination | A deleted key can never be used again, and the old file may have been renamed |
| | Adopt any expected row that has not been renewed for 15 s | A live upload on a full line can miss a renewal |
| | A locked ticket that names the row | Chosen. The row stays the only authority, so a stale ticket is harmless |

A file with no name has no row, and `tidy` may have shown its cap to the member. So its key is used again only while it
is absent. A named destination whose file has arrived meanwhile gets the differences instead.

## What went wrong

Letting go of the row when the upload was cancelled worked for `put` and not for `cp`. There the session closes before
the cancellation reaches the worker, and closing gave up every row. The row is now marked beforehand.

## Not built

- A new file from a pipe, the library, a mount or WebDAV starts again. Their replacements take the same path as `put`.
- Staged parts do not survive a server's restart, or 20 idle minutes.
- If a device lost power, servers hand over its parts only once they have found the old connection dead.
- A server that had committed its parts is sent them again, unless enough had for the version to become the base.
- An upload with no name that was stopped after some servers had committed may exist. Its repeat then sends everything,
  and `tidy` prints the first one's cap.

## The key went to other content

Release 0.2.0 found a ticket by the source's path or the target's name, and resumed whatever came next. After an
interrupted `put - <wages`, `put - <leaflet` took the same key, which opens the parts of the wages that servers kept.
The reasoning above had asked only whether the repeat's *result* was right, and not what else its key would open.

| Option | Verdict |
|---|---|
| Compare the source's inode, size and times | A guess. The test changes the content and keeps all three |
| Hash the source before every upload | Every first upload would read its source twice, and it could still change in between |
| Hash each MiB as it is read; a repeat reads once to compare, and checks again as it seals | Chosen |

It cost a `put` of 500 MiB between nothing and 23% at first, in four pairs of runs. Two needless
copies were part of that. Without them it is about 6% (medians of five, 3.2 s against 3.0 s). The machine was busy.
A new file whose source has changed by one byte now starts again.

The digest that `cp` keeps in an entry had the same kind of fault: it outlived the content that it stood for.

| Key for the digest | Verdict |
|---|---|
| The file's read key or write key | The directory's readers or writers have those |
| The member's secret | Nobody else could skip an unchanged file when downloading |
| The version's id | The first idea, and wrong: the next header names it as its parent |
| The version's whole signed header | Chosen. It goes when the version does |

Only the chosen options were built.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Parts

A large change goes to each server in parts of 1 MiB of the file, and becomes a version only when seven have them all. So an upload that
breaks off leaves the file as it was. If it breaks off among its commits, the other holders finish it from their parts. A server keeps them for 20 minutes after the last one,
unless it restarts. Suppose that `tenfold put` is killed after 900 parts of 1,000, and run again on the same device:

### The key of a new file

A new file also needs the same key. For a local file of over 4 MiB, `put` and `cp` keep a *ticket* in the device folder,
locked for as long as the process lives. Ctrl-C or an outage leaves it there, and a repeat that gets the lock uses it:

| Destination | The ticket is found by | It holds | The key is used again if |
|---|---|---|---|
| A name | the directory and the name | which [expected row](../docs/design.md#directories) has the key | that row is still expected, so the file never had a name |
| None: the cap is printed | the source's size | the cap | the file is absent, so the cap was never printed |

Servers may keep the parts that they were sent, and a key opens everything that was sealed under it. So the ticket also holds a
fingerprint of the whole content, and only the very same content gets the key again. The repeat reads its source once to compare
that. If the source then changes before it is sealed, the command fails and sends none of it.

The repeat begins with a claim, as any other writer would. While the first process is only paused, it takes a new key.

### What the second run sends

1. The new process reads and encrypts the whole source again. Its salts are derived from the content, so the same part gives the same records.
2. It sends its first part. Each server finds the upload that this device left, and replies with the list of its parts.
3. For each of those the device sends only the proof. It sends the records too if the source has changed there.

So the second run sends 101 parts. Nothing rests on the two commands being the same, since every part is proved against the new root. If someone has saved the file meanwhile, the salts differ and everything is sent again.
