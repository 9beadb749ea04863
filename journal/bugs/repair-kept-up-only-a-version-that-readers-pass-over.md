# Repair kept up only a version that readers pass over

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
the saved version fell from ten shares to one, and could not be read after the eighth, while `repair` reported ten. Now only a waiting write skips them.

## Left

A repair that a save is waiting for skips the older versions, and so does one that cannot get them in three tries. If that save then fails too, the same dead end is possible. The file's next save ends it.

**Test:** `tests/simulation/test_undecided.py`.
