# A version that had given way stayed listed

**Seen.** With a full allowance, `history` listed versions that could not be read, and a restore to their time failed.

**How we knew.** A simulated member saved three files of uneven sizes past the allowance. Up to three holders missed each save, and three disks were emptied or spoilt in each of six rounds.
We recorded each version that gave way on each holder, and printed a row for each version. `S` is on the shelf, and `g` gave way:

    55,000 bytes   SggggggggS
    350,000 bytes  gg.gggggSS

In 40 seeds, 43 listed versions were unreadable. Each was on one or two holders and had given way on at least seven. Damage had lost none. The same sweep confirmed [a real loss](guard-left-too-early.md).

**Cause.** All holders go by one order, but stop at different places. One that missed a large version, or settled a moment sooner, has room for several small ones more.
Disks of different sizes do the same. A reader believed any version that its successor names.

| Option | Result |
|---|---|
| Pass over those that rank below all older ones, in a file with other gaps | [Built earlier](../patches/remnants-of-an-allowance.patch): from 5 to 3 seeds of 16. An older version can rank lower and have stayed because it was guarded |
| Holders drop what eight others lack | Not built. It destroys shares while a group moves, and a holder cannot see that others' disks are full |
| Holders list what gave way | A change of format |
| **A version that seven lack and fewer than three have is not kept** | From 24 to 0 seeds of 40 |

We had turned the last one down, since a real loss would be silent. It is not: a time in its span gives the version before with a warning, exactly as if all ten had lost it.
That already happened whenever the two were among the last three to answer. Rot still gives an error, since holders go on listing the version. So does a remnant with nothing older beneath it, which may be on its way to new holders.

**Three holders.** `python -m tests.audit run --faults damage --seconds 120 --seed 57103` then ended with an unreadable version. The stores showed it on three holders, each with rot.
It had been signed 10 ms before all servers were killed, and the next whole save had named it. Repair needs four to vouch for a version, so one bad sector is the end of such a one.
We first passed over whatever seven lack (`eecacb0c`), but that hid versions that could be read. A listing now reads the first 4 MiB of a version that just three have, and passes it over only if that has rotted.
Rot further on still leaves it listed, and is an error when it is read.

**Left.** Versions at the margin of an allowance can stay on three to nine holders: 114 of 561 in those seeds. They have given way on the others.

**Two faults beside it.**

- A full disk adopted nothing, so it kept old versions in the place of newer ones that it had missed. It now adopts what outranks all that has given way there, and then makes room.
  The mark is the highest such rank and not the last, since larger disks go on offering everything.
- `repair` read only the shelf for rot, and a version stays in the store for a minute. It now has those put away first, which validates them.

Tests: `tests/versions/test_full_lists.py` and `test_mending.py`.

## Repair from three shares (K1)

A review of the known bugs pointed out that readers believed a version on three holders, and repair did not, so one bad sector ended it.
Repair now shares the readers' rule, `Lists.believed`. It takes the lowest of the three ages, and counts the version as new while any holder is silent; `model/keeping.py` checks that.
Three liars could list such a version and withhold it. So after three tries it holds up neither `repair` nor readiness, and the next comparison tries again.

Test: `tests/versions/test_mending.py::test_a_version_on_three_holders_gets_ten_shares_again`.

A listing tried only the first 4 MiB of a version on three holders. It now tries all if a holder says that its share is damaged, which scrubbing and `repair` find out.
Test: `tests/versions/test_rot.py::test_a_version_on_three_holders_is_not_listed_once_one_has_found_rot_near_its_end`.

## A missing version is an error

A review found that `--at` still gave the version before a lost one, with only a warning. If a header names a kept version that is not listed and cannot have expired, that time is now unavailable, and `history` says so.
A device cannot tell lost from given way, so a restore after a burst may need `--partial`. Three tests in `versions/test_gaps.py` and `test_full_lists.py` demanded the warning, and now demand the error.

## Rot that only a read had met (K14)

A holder that refused a read for rot went on listing the version as whole until it scrubbed. It now checks that file at once, so the version is repaired, or ceases to be listed, within seconds of the first read.
Rot that nobody has read cannot be known. The test of rot near the end has both ways of finding it.

That it stays listed until then is no wrong answer. It was saved, and its time is "unavailable" whether it is listed or not: `test_listed_or_not_its_time_gives_no_other_version`.
A version that has rotted on eight of ten holders is listed too. To rule either out, each listing would have to download all of history.
