# Repair kept up only a version that readers pass over (K49, K83)

A random schedule left a file unreadable for all of its calm: "a save is unfinished, and too few servers answer to decide it". All ten answered.
To repeat it, add a field `audit: bool = False` to the end of `Fetch` at `39e8adbd`, and run `python -m tests.simulation --seed 1`.

## The cause

Seven holders were over quota, so a writer left a chain of four unconfirmed versions on the other three, and a claim above them all. Repair spread the newest to all ten.
Each of those copies came after the claim, so seven were late, and readers rightly passed that version over. But repair took any version with six shares to stand in for all older ones.
Three slots then went back from stand-ins to their owners, who fetched only the newest, and adopted its parent as a doubt. That left the parent with three shares and five denials.
It takes four shares to show a version, or seven denials to pass it over, and nothing could change either number.

A script of the same plot gave a wrong answer too. With the parent on four holders a read showed it. After two of them had been emptied, 40 s apart, a read showed the version before it.
The saved version beneath was not refilled either, so it lost a share with each new disk.

| Option | Result |
|---|---|
| Let a known version in beneath one that is ruled out (`patches/shares-beneath-an-unsaved-version.patch`) | The read returned after 32 s, but the checker reported "sequence lowered". That promise comes first |
| Fetch a server's own doubts before the newer version | No change at all: a returning owner copies ahead, before it has any doubts |
| Let readers show the newest behind a fence | Not built. A later reader could hear four findings that it is unsaved, and go back |
| **Fetch every recoverable older version first, if there is a higher claim and fewer than four knew the newer one in time** | Chosen. The read returns after 39 s, in which three slots move and the fence goes up. No message or format changes |

At first every repair that anyone waited for skipped the older versions, and that included `tenfold repair`. With one disk swapped and repaired at a time,
the saved version fell from ten shares to one, and could not be read after the eighth, while `repair` reported ten. After that, only a waiting write skipped them.

## Saves that fail on a new disk

That exception was listed as a risk, and a script later showed it. It swaps ten holders' disks one at a time, and a device that then dies gets one write to each new disk before repair does.

| The failing write | Shares of the saved version after each swap | Outcome |
|---|---|---|
| An append, which waits for its base | 9, 8, … 0. The passed-over version kept ten | Unavailable from the eighth. The next save mended it, since it builds on the passed-over one |
| A replacement, which needs no base | 9, 8, … 2. Spare copies of the passed-over one gathered on the last two old disks | Unavailable from the eighth, also to writers |
| The same, with no passed-over version at all | Only the old disks could keep spare copies | **Lost** with the tenth |

The first guess was that only repair's exception mattered. But any version that a server takes bars all older ones there, and a replacement never asks repair.

| Option | Result |
|---|---|
| A waiting write skips nothing | Not built. It goes by three answers, so on a contested file nearly every base seems to lack four in time, and the write would wait for the slowest holder and for every older version |
| **It skips all but the saved version and those found to stay, once a holder has found the newer one passed over** | Chosen for appends. Findings come 10 s after a file's last change, so a busy file pays nothing. All ten shares remain |
| **A write with no base first starts an empty copy of the saved version** | Chosen for replacements. A change to a missing base always did. It waits for nothing, repair fills the copy, and a notice frees it. All ten shares remain |

## Three gaps in that

An unsaved version could have no empty copy. A disk that had not heard of the file had no header to start one from. And repair went on without the older versions after three tries.
An independent tester of splits showed the second on real processes: after eleven swaps one share was left, while `repair` had exited with 0 down to three.

One rule now closes the first two. A server takes a writer's version only above a copy of its parent, even if it keeps none of that one's chunks. The writer sends the parent's header to those that may lack it, so a saved parent costs no wait.
Otherwise the write waits for repair, and is refused after 5 s. It goes ahead without the parent only if that does not fit, or repair has heard seven holders and brought nothing more.
For the third, repair starts an empty copy of the saved version before it goes on.

`model/wearing.py` checks the rule. Its first form let a write in as soon as the parent could not be had, and the model lost the file: a sleeping writer's version barred the newer one that had replaced its parent. So repair comes first.

An independent tester then found that the rule stalled whole saves while three holders were down and a seventh could not reach its fellows. So a witness without doubts is exempt: it has only missed the parent, which loses no share by that.

**Cost.** A whole save that needs a new holder's vote waits until that has fetched an unfinished parent, as an append always did.

**Test:** `tests/simulation/test_undecided.py`.
