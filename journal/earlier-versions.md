# Keeping earlier versions

## The problem

An overwrite was final. Rewriting 100 files in one member's synced folder destroyed every copy of them in 4 s.

## Four designs

Bytes are for a 4 KiB edit of 2 GB. Memory is for a full server with 222,000 files and six kept versions of each. The first three rows were estimated from measurements of 0.5.0, and not built.

| Design | Bytes | Memory | Why not |
|---|---|---|---|
| Holders pin each hour's last version in the row | 5.2 kB a holder | 680 MB | Memory. And by their own clocks, three holders chose the same version in only 86% of hours at 10 saves a second, and 3% at 156 |
| The header lists all checkpoints | the same, and 40 B each in every save | the same | Both costs grow with history |
| The device saves reverse deltas to a second file | a second save of 21 kB | 170 MB | It doubles the main job, and an overwrite uploads twice |
| **The writer names a version, and holders keep undo blocks** | **4.2 kB**, measured, for an edit across two chunks | **37 MB**, measured | Chosen |

A rule against a thief was left out: that holders also keep each hour's version by their own clocks, whatever is signed. It would have made `rm --final` erase nothing for 30 days.
The section has spare flags and may grow, and a version's days are already its own.

## Decisions

**A name, not a flag.** The first plan was a flag, "keep my parent". A holder that misses that one header never hears of it, and a device cannot tell a liar's list from a true one.
Each header instead names the newest ancestor to keep, in 8 bytes. Kept headers then form a signed chain.

**Openers fit in the old record.** Kept ciphertext must not open under a later read cap, and share 0 alone has a third of each chunk. So a part of each key travels with the record, and is forgotten when that is kept.

| Option | Result |
|---|---|
| Forget the salt, which is already in the pieces | The piece's hash no longer validates, and repair cannot rebuild another share |
| Add 24 bytes to a record | 1.6% more of everything, and two record sizes in the store's places, the quotas and the native code |
| Keep keys in pages of the file | A second chunk in every small save |
| **Shorten the four hashes from 24 to 18 bytes, and hash the lock into each** | The same size. The old hashes allowed one guess to hit any of 2⁵⁰ nodes, so second preimages cost about what they did. A writer's collisions first fell from 2⁹⁶ to 2⁷², [which is mended](bugs/shorter-piece-hashes.md) |

Two other things let a read cap test guesses at removed text: the checksum in a salt, and the digest in a directory's entry, which was masked by a header that now outlasts its version.
The first is now masked by the opener, and the second by the write cap. So a read cap that updates a local copy fetches 3% of the file for comparing, where a writer fetches 2%.

**A shelf beside the store.** Undo blocks in the store's own packs would have made each row, checkpoint and start grow with history. A file on disk for each history costs a sync and a block each.
Packs by day of expiry cannot give space back early, which the allowance needs. The shelf is a second small log-structured store. A save only pins the replaced copy, and the log needs no record of that.

**The anchor moves every minute.** Keeping the last kept version pinned until the next one would copy less, but pinned rows stay in memory, and their records open. So the newest undo is extended whenever its base is replaced.

**Thinning by binary periods.** Dropping the version with the smallest gap, weighted by age, depends on each holder's clock. Near ties would fall differently, and each version would be left on too few holders.
The rank is now the highest bit in which its signed time differs from the next one's. Dropping the lowest changes no other rank, and all files keep the same moments.

**A name's history is its pointer's.** A save by renaming deletes the file before. That deletion now keeps its history, and the name's pointer, whose turns are versions too, leads to each such file. It takes no further save.

**A restore goes through the device.** Holders could copy their own records back if they were sent the openers: 117 MB for all of 2 GB, in place of 7.2 GB. But that is a second kind of write.
Fetching the chunks that differ and sealing them afresh takes 60 ms after a small edit. After a whole rewrite it costs what the rewrite did.

## What failed

- The middle one of the listed ages is a liar's when only four list a version. The model expires it early. The fourth highest is safe.
- But then three liars and one honest holder can make a version new again, for ever. The first cure refused a version only if some holder also called it old; the model showed that one renewed holder is enough to go on.
  Now a version that fewer than seven list is not adopted once its days are up by the signed times. The cost: if its writer's clock was a month slow too, it is not repaired.
- Holders that drop what seven others lack would have emptied the old holders of a group that had just moved. That rule is gone; expiry does its work.
- History gave way to each part of an upload, but not to its commit, which checks the reserve again. A filling disk refused new files with most of its space in history.
- On a large grid each holder cut its part of a member's history once, by the fraction that it saw. A third too much stayed. The first guess was that those which asked later saw less, but asking again left a quarter.
  Repair was bringing back what each had cut, since others still listed it. It now keeps to the same part.
- The longer header made one small change through the mount move 137 kB, since each of seven looks brought ten copies of it. A look now names the header that its device has, and reports leave that out.
- A directory first kept only the versions that changed a name. A restore would then have undone a `chmod` from before its time.
- Asking for a time gave the last kept version without a word, even if a later one had been thinned away. A kept header names its parent, so a gap shows, and the holders' ages say when it began. That is now reported.
  Refusing was the other option, but a file that is edited in place has a gap in each hour, so no busy tree could have been restored. For directories the parent raised false alarms, from saves that change no name; the name of the kept ancestor counts there.
- A returning server with room for one share at a time repaired one file a minute, since each left a held copy that only the timer put away. Repair now hurries those: nine files took 48 s in the simulator, where three had taken 114.
- A former holder kept the versions of a file that had been renamed over, because it still knew of that deletion, and took that for holding the file. No later erasure reached it. It now goes by whether it has the slot.
- `coop enable history` was accepted while devices of 0.5.0 were still let in, which then could read no new file. It now needs `protocol-5`.

## Open

**Trash that gives way** took its history with it. [That is fixed](bugs/trash-gives-way-with-its-history.md), and the entry says what is left.

## Costs

`bench/versions.py`, on ten local servers of a machine that was fully loaded by other work:

| What | Figure |
|---|---|
| Kept on a holder for 4 KiB across two chunks of a 2 GB file, of which 64 MiB are written | 4,167 bytes, with both tables |
| Restoring that; reading the old version | 61 ms; 204 MB/s |
| Restoring 300 rewritten files of 20 kB | 4.0 s |
| A holder's time for a small save, in alternating runs of 2,000: without history; with | 2,122, 1,704, 1,512 and 1,359 µs; 1,572, 1,987, 1,483 and 1,467 |
| Their p99: without; with | 27.6, 18.2, 8.3 and 6.4 ms; 19.1, 26.9, 32.0 and 5.9 |
| The cards of 222,000 files of 40,000 members | 37.4 MB. With 12 bytes more in each it was 40.3. Rewriting or loading the table briefly takes a copy or three |

The machine's noise is far above 5%, so these runs do not show whether the p99 stays within that. Each run also ended before its own file was settled.
Settling took 0.27 ms of a holder's processor for each scattered chunk (one simulated server, 200 edits of 40 MiB). That is paid once for each chunk in each hour, and three quarters of it is reading hashes.

In the simulator's day (`bench.rounds --seconds 180`, one seed, processors taking no time), history moved the saves' median from 192 to 193 ms and their p99 from 469 to 479.
For saves at a known place the p99 went from 389 to 446, and for changes to directories from 495 to 364, so one seed settles little.

Not measured: real hard disks. Putting a chunk away reads it, so a scattered edit costs each holder a seek or two in the background, which it did not before.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

- A time in any other form than the manual's is refused. `history` of a path lists the versions of every file that has had it.
- History keeps nothing that has given way in a trash, unless it still had its name a day before.
- A version with several authors comes from quick edits in turn, or from combined appends. The saver's device has checked the others' signatures, and only its own is kept.
- A file from before history stays without it if part of it is lost, and after appends, small edits, and saves by 0.6.0.
- A restore changes the hard links of the files under its path too. A share's new cap keeps its name if the old one has been taken back, or was only for reading.
- What comes back from a shared directory gets new caps if it is to show anything that it did not show there. So does a file over which one was moved that has caps of its own, and such a restore is refused by cap or link.
- `skip` is for what has been deleted for good or unshared since, and for a log that may not fit its database. A log comes back only if both are of that very time. `cp` and `mv` take a log along only after its database.
- At a full quota, nothing that a restore brings back gives way to it.
- An erasure includes the versions of files that had the name before a save by renaming. A former holder that is still handing its share over frees them at once too, or within an hour if the holders cannot reach it.
- A read cap opens no removed text because servers forget a part of each kept chunk's key, its opener. A version from before history has no openers, so servers send it, and all else that is only held, only to other servers and to a device that signs with the write cap.
- A name's history has the keys of a hard link that it has parted from, so `--forget-moved` erases those versions too. Behind a link it erases only in the member's own directories. The check for such keys walks the tree and its history, and a mount answers `EXDEV` where it fails.
- Holders run out of room at different versions, so those at the margin can have fewer than ten shares.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### On a server

`protocol/file/keeping.py` has the rules, and `model/keeping.py` checks them with three liars and wrong clocks. `seen_dates.py` there checks the dates, and `thinning.py` and `lending.py` check repair.

- **The writer chooses.** Each header [names](../docs/format.md#sections) the newest ancestor to keep, so all holders have the same list. Kept versions are no part of a file's state.
- **A save does no more disk work.** The replaced copy stays in the file's row. Within a minute the server closes what differs and copies it to its *shelf*, as an *undo* of the next newer version.
  A read lays those over the current copy, and validates the result against the old signed root. In memory a file has one card of 134 bytes, however many versions it keeps.
- **A held version is a kept version** with the midnights at which it was there. `protocol/file/holding.py` has the rule. Each copy's day is in its file's row, and the day of each change is in the log,
  so a restart holds exactly the same copies. `server/history/ceiling.py` has the rules for refusing a save.
- **Each holder counts the 30 days** by its own clock, from when it saw the version replaced. After a crash it counts from its restart. The time that `history` shows is the writer's, unless four holders that saw the save show it to be over five minutes out.
- **A wrong date erases nothing.** An expired version is not listed, and is the first to give way. Its room comes back only once the server has also run for 30 days since, so an outage puts that off by its length.
- **Repair needs no key.** Holders compare their lists within half a minute of a change in their group, and then up to an hour apart. One adopts a version that four others list, or three if a saved header names it,
  and rebuilds the chunks that differ from three shares. If it is full, lower versions give way. A holder that has missed saves keeps its older copy meanwhile, for chunks that too few others have. `tenfold repair` has all earlier versions read for rot, and returns only once the versions are back. Scrubbing reads the shelf, and drops nothing for a read error.
- **A former holder frees a version only on proof:** its successor has read it back, or it has expired, been erased, or given way to the allowance there. Until then devices read it from the former holder.
  `protocol/file/handing.py` has the rule, and `model/handing.py` checks it. `leaving.py` there covers unconfirmed saves.
- **A version that the shelf cannot take stays in the file's row,** for lack of room for both or while the shelf has another share. It is listed and read from there, and gives way after those on the shelf.
- **A server shows as `catching up`** until it has the versions from before its start, or from before it took a slot. It votes meanwhile. Replace no further disk until it is `up`.
  After eight tries that bring nothing it shows as `lacks history`, and `server status` names the files. It does not wait in a group with fewer than seven holders in reach, or as a stand-in that has put off copying. `Repair: N waiting` counts the files that it knows to lack versions.
