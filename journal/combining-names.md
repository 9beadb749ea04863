# New names in a busy directory are combined, as appends are

**The problem.** 120 new devices, 200 ms away, each added one small file to one directory. On real servers the median took 54 s, the last ended after 138 to 177 s, and up to 43 failed.
The simulator showed the same: `python -m bench.busy_directory` gave a median of 36 s, a longest wait of 149 s, and 12 failures.

A new file needs two edits of its directory: one records its key, and one gives it the name. Those 240 edits took turns, at two or three round trips each.
Once the line was longer than 15 s, devices took each other's uploads for abandoned, and the edits that discarded them joined the same line.

**The limit.** One combined edit takes about six round trips: posting, claiming, collecting, the save's two rounds, and the receipt. Two of those, the file's own two, and one to be turned away make 15, or 3.0 s.
Without rivals a first `create` takes 7.

## The design

The mailboxes, tags and receipts of [combined appends](../docs/design.md#many-appenders) are used as they are, so each edit is applied exactly once for the same reasons. Only the content of an offer is new.

| What an offer could hold | Verdict |
|---|---|
| Named operations, such as "add this entry" | Each would be written twice, once for the device and once for the combiner |
| The pages that the edit has changed | Any two edits of one page would conflict |
| The rows that the edit read and wrote, from a run on the fetched base | Each new base would cost every device one or two fetches, which is longer than a combiner collects |
| **The same, from a run on a guess** | Chosen. The guess is that the device's own rows are there, and every other key is free. The combiner checks it |

A wrong guess is *declined*, which the header records as it does an offset. The device then takes its own turn, and finds the real outcome there.
Only edits that depend on nothing outside the directory are offered: adding a name, and renewing or tidying up an upload's row. Moves, links and removals rely on being run again whenever somebody else saves first.
`model/combining.py` now also declines offers.

## Each change by itself

In the simulator, with 120 devices at 200 ms. The figures are the median and the longest wait, for each seed.

| Change | Traffic | Before | After |
|---|---|---|---|
| Combining | All at once | 36 s, 149 s; 12 fail | 4.6 s, 5.8 s; and 5.1 s, 6.1 s |
| A device that knows no distances asks for two pages with its claim, not eight | The same | As above | 4.2 s, 4.2 s; and 5.1 s, 6.7 s. By itself this is within the noise |
| Offers are collected in three replies. One of 43 kB needed a stream, and took 0.7 s | The same, four seeds | Longest 4.2 to 6.7 s | 3.4 to 3.9 s |
| A combiner says every 0.5 s that it is still at work | The directory has 5,000 names | 22 s, 100 s; 1 fails | 5.2 s, 5.6 s |
| The same | Round trips of 40 to 360 ms, 1% loss, 15 ms syncs, the worse of two seeds | 7.3 s, 78 s; 12 fail | 4.6 s, 11.4 s |
| No renewal behind the edit that names the file, at most 128 offers collected, and more patience | 300 devices | Not finished after 100 s of processor time | 10.7 s, 16.6 s |

The collapses had one cause. A combiner that took over 1.5 s got a successor, the posts ran out, devices blamed the mailbox, and after two such they all took turns.
With 300 devices, a renewal shared a batch with the edit that removed its row, so the whole offer was declined.

A device now also gives up discarding another's upload if it has waited 3 s for its turn, since the owner may be waiting too. It tries again later, and without that limit once the row is five minutes late.

## What failed, and what is left

- Offers first went ahead of the combiner's own edit, as appends must. If one had the combiner's name, its own edit failed, and it dropped them all. For names its own now goes first.
- Turning every claim away for as long as a once crowded line lasts gained nothing: 5.3 s against 5.4 s with arrivals spread over 10 s, and one seed's longest wait doubled. It was taken out.
- With steady arrivals, each combiner waits behind up to three devices that take their own turns. 120 arrivals in 10 s have a median of 5.4 s and a longest wait of 7.8 s.
- With three holders hung the median is 6.0 s. `put` looks the name up first, and takes 4.2 to 5.3 s, or 7.7 s for the slowest device.
- A header has places for 192 new devices in five seconds, which is the ceiling for one directory.
