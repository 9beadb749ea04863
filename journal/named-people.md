# Sharing with named people, by one grant file for each

**The problem.** A treasurer shared a ledger with five colleagues, and one left. The only way to shut that one out was `unshare`. In a trial of 0.7.0 it erased the ledger's history, told those who stayed that "the file has been deleted",
and sent 400 MB for 95 MB. Nobody could list who had access.

**The design.** Each person has a small file that only the owner can write, and whose read cap is their code. It lists their caps. A removal is an `unshare` whose fresh keys go into the other grants first.
`client/sharing/rules.py` has the five rules.

## Options

| Option | Verdict |
|---|---|
| Servers check an owner-signed list of writers | It changes the central rule of validation. A signed deletion outranks any number, so a removed writer could still end the file. Reading is not revoked. Not built |
| Servers copy the ciphertext under a new header | No upload. But a file then needs several keys, and the removed person's still open every unchanged chunk. Not built; the first choice if uploads hurt |
| Invite by member's name, with no code | It needs a directory of keys. The keeper can re-enrol a member, and so could read shares unless people compare fingerprints, which is a code again |
| A grant that is a directory | A directory's read cap yields only read caps, so it cannot carry a right to write |
| **A grant that is a file** | Chosen. Servers learn nothing new |

## What was decided on the way

- **Publish the fresh key before closing, not after.** The first sketch ran `unshare` and then rewrote the grants. Everyone would have been locked out for the whole copy, and after a kill until the owner came back.
  So a grant has `cap` and `next`, as a directory's row has. The price: a key from a killed attempt may be known to someone who is removed later, so a resumed file moves twice.
- **An alias reads its grant at every use.** Reading it only when the cap has died costs nothing in the usual case, but misses a reader who becomes a writer. The cost is one small read for each command.
- **History stays under the old keys.** Copying it would multiply the upload. The old file is closed and deleted with its history, and the copy names the old secret in section 177.
  Directories' own history already led there for `--at`. The section is needed for three other things: `--forget` and `rm --final` must reach that history, `history` must survive a later rename, and the check for former keys must look there.
  Without that last, a writer who is added after a removal could open a file that had been moved out before it. The price: a removed writer who kept the old keys can erase that past, except held midnights.
- **A full quota.** A file must be copied before it is closed. Closing first and copying from history needs no server change, but history gives way, so a kill could lose the file.
  Instead a save that its owner signs as taking caps back may use a second quota, as it could already pass the ceiling. A changed client can so keep two quotas of files. A limit of one and a half would still block a file of over half the quota.
- **Colleagues keep working.** `unshare` gives up when a name changes under it, and a repeat copies everything again, so among busy colleagues it would never end. A removal lists that one directory again instead. The seal guarantees that the file is still there or in its trash.
- **A removal reaches down.** The person also loses shares that lie inside the tree. Otherwise a writer could first move the files into such a share.
- **A hard link** let the person keep a file: `unshare` leaves a file that has a name elsewhere. The removal then fails and says so, and `--links copy` parts the names. That is not the default, since the other name may be the owner's.
- **A person stays on the list** after their last share, so that a later one needs no code. `share forget` ends the code.
- **After a theft** the thief can write the grants, so `rekey --unshare` deletes them all. A new code's share takes over the old alias only if the same member owns it.

## How it was checked

`tests/sharing/test_model.py` runs random additions, changes, removals, kills and racing appends through the real client on simulated servers, against a table of rights. Each colleague keeps every key that it can reach, also during removals.
It found one fault: a person who lost an inner share with the outer one stayed listed as unfinished. The test on real servers found that history listed each copy as a version by "unknown".

A test in the browser found a leak that the model had missed, since it killed each removal only once. A share that had lost its last person also lost its row's mark `given` with its first fresh key. A second attempt that failed
then moved it without telling the list, and a third took the share for ended and reported success. Shares are now matched by the list itself, and the model kills a removal any number of times.

### Five colleagues and a browser

Seven members each ran the app with a synced folder, on ten real servers. The owner shared a directory with six of them in Chromium, and removed one there. The other five appended a line every 1.5 s throughout, and now and then added a file.
In six runs of six, all six remaining folders ended with every line and no conflict copy, and said "All is saved". The sixth colleague got no later file, her later edit reached nobody, and the two caps that she had kept opened nothing.

A run took 34 to 42 s at a load of about 40 on 32 cores, and 214 s at 370. That is too near a test's limit, so it is kept as [a patch](patches/five-colleagues-in-a-browser.patch). The suite has five colleagues without a browser, and two with one.

## Bytes on a home line

Ten shares are 3.6 times the data, and a large save avoids that by [stripes](../docs/design.md#large-saves). Those were tuned for the time of one save: short files go directly, and so does whatever an idle line has room for.
A removal sends eight files at once, which hide each other's waits, so it can afford to wait for coders. In the simulator, with 20 Mbit/s up and volunteers at 5 to 100, these were the bytes sent for each byte of 30 MB, and the seconds:

| Files | Before | Short files as stripes, and an idle line waits | Also 15 s of patience with a coder |
|---|---|---|---|
| 1 | 1.36; 35 | 1.20; 35 | |
| 6 | 1.55; 29 | 1.56; 29 | 1.21; 29 |
| 20 | 3.76; 53 | 1.60; 35 | 1.28; 33 |
| 100 | | 2.11; 47 | 1.94; 46 |

Each file's sender judges a coder as if it had no other file's stripes, and so gave up on a third of them too early. Three or four files at a time helped less than patience, and took longer.
Files under 128 kB still go directly. Three holders that take stripes and never pass them on cost 4.75 times the data, and the removal still ends.

Then real processes in the field, with `python -m bench.field removal --servers 12 --files N --seed S`, for 100 MB. The releases ran one after the other, once, each with its cases side by side on 32 cores. From 6 to 17% of packets were late.

| Files | `unshare` of 0.7.0, seed 1 | `share remove`, seeds 1 and 2 |
|---|---|---|
| 1 | 1.23; 73 s | 1.20; 83 s and 1.29; 96 s |
| 10 | 1.36; 70 s | 1.24; 72 s and 1.20; 68 s |
| 50 | Not run | 1.35; 106 s and 1.32; 94 s |

So the 4.2 times of the first trial was most likely its overloaded machine's doing, and large files gain little. On a machine with a load of 80 on 32 cores, this code too sent 3.86 times the data, as if no holder took stripes.
Overloaded servers decline them, but that was not confirmed as the cause.

## Who has a document open

Lock files stay unsynced, since a dead one would lock everybody out. A separate small file for each directory would need its own key, freeing and move to fresh keys. So the note is an optional field of the document's entry:
every folder and the app read that already, and it costs the directory a save at opening, at closing and every five minutes.
