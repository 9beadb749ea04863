# A holder with a full list of earlier versions was never repaired

**Seen.** `python -m tests.audit run --faults damage --seconds 120 --seed 305` at `5014f1f3` ended with two versions that were listed but unreadable, and a `repair` that never succeeded.

**Wrong guesses.** The run had spoiled sectors on every disk, so we suspected a damaged anchor or undo, and then that repair was too slow. Two rounds of making it quicker did not help.

**How we knew.** We opened the ten stores offline, read every chunk of every version, and printed a line for each version with a column for each holder. No chunk was bad.
The three files in trouble were just those that had passed 1,024 versions. Each unreadable version was on two holders, and the next version on the other eight:

    22:43:58.55  ........SS
    22:43:58.66  SSSSSSSS..

One holder lacked 469 of a directory's kept versions, and had 483 that nobody else had. That table took a minute to make, and should have come first.

**Causes.**

1. A holder adopted a version only if it fitted without another giving way. A full list stays full, so it never adopted again. So did a full allowance, which is the usual state of an active member.
   A holder that had missed a version kept the one before it in its place. Versions lost shares for good, though every server was up.
2. An emptied holder took the newest versions that were offered, and not those that stay. Others list what they have yet to thin, so it also fetched versions that vanished under it.
3. A reader listed any version that its successor names, even one that had rightly given way on eight holders.
4. A lost part of an undo that spanned holes, or the file's end, was fetched at every try and never counted as mended. Its holes stayed unreadable there.

**The fix.** Repair goes by the same ranks as giving way. A holder ranks all that it has or is offered, fetches what would stay, and then thins its list.
That is safe with any part of the list: each version there ranks at least as high as it does in the whole list, and stands for a distinct one of those. `model/thinning.py` checks it.
For an allowance, it adopts what outranks the last version that gave way, so it cannot fetch and drop one for ever. A reader passes over a version that is too many and that fewer than seven list.
`repair` now says when too few shares are in reach. The tests are in `tests/versions/test_full_lists.py`.

| Also considered | Why not |
|---|---|
| Readers pass over every version with fewer than three shares | A real loss would be silent |
| They pass over one that ranks below all older ones, which covers allowances too | Built. It hid the real loss in `test_thin_versions.py` |
| Compare with the owner's lowest version on this server | It scans all cards for each file that is repaired |

**Left.** Holders cut an allowance at different ranks, and a full disk adopted nothing. [Both were dealt with later](remnants-stayed-listed.md).
Where writers' clocks make signed times go backwards, holders can rank a version differently.

Under random damage in the simulator, 10 of 25 seeds with a full allowance ended with a listed version that could not be read. Passing over those that are next in line, in a file that has other gaps,
took that from 5 to 3 of 16 seeds. That is too little for a guess: [the patch](../patches/remnants-of-an-allowance.patch).

**A fault beside it.** An adopted version's age was counted back from its adoption, not from its listing. Each slow repair so moved its end later, and a restore then missed that it was inexact. It now counts from the question.

## Signed times that go backwards (K91)

A review of the known bugs took this up. Dropping a version could then change the rank of the one before, so a holder that thinned at once chose other versions than one that thinned in steps.
`keeping.ranks` now drops them in turn. Test: `tests/versions/test_rules.py::test_holders_thin_alike_however_far_each_has_got_although_signed_times_go_backwards`.
