# The mount: round trips that programs wait for

## The problem

On a home line a program's time on a mount is the number of its calls that go to the grid, one after another. A trace of each request
that took over 15 ms, at 40 ms from every server, showed which they were:

| Program | Requests that waited | Of those, names that do not exist |
|---|---|---|
| vim, one save | 41 | 17 |
| `git commit` in 550 files | over 200 | about a third |

`cp` needs three for each small file, and one of them is such a name.

## Names that do not exist

An open must see what another device has just closed, so "no such file" cannot be a guess. And the kernel does not say whether a lookup
is for an open or for a create.

| Option | Verdict |
|---|---|
| Ask every time | Built first. vim took 2.2 s even with every change down to one round trip |
| Believe a missing name for a second, as NFS does | Breaks the promise |
| Believe it only for the thread that has just asked | Still breaks it, within half a round trip, for a thread that watches a flag |
| Read the caller's system call from `/proc` | Needs the right to trace it, which most systems deny |
| Put off the create until `close` | `cp` and git create with `O_EXCL`, which must fail at once |
| Servers call back on a change | A callback that is lost or late is a wrong answer |
| Holders promise to acknowledge no other save for 300 ms | Chosen |

The promise is a read lease that nobody has to give back, so it needs no message from the server and survives a dead reader. It is
safe with three liars because seven promise, and a save needs seven. It costs another device up to 300 ms on one change. Holders then
refuse it for a minute, so a directory that two devices use is as slow as before and no slower. Files are not hushed: that would put
the delay on the main job, to save git the twenty times that it opens its settings.

A holder that has restarted or been replaced has forgotten its promises, so a new witness waits 300 ms before it acknowledges a change.
The first version waited for every file, which moved the timing of a scripted race so that a planted bug went unseen. A file that the
witness has seen made needs no wait.

## Walks

`stat` may be a second old, so it can be asked for ahead. Guessing from the last listing did nothing for rsync and git, which stat names
without listing. The mount now reads the directory itself and goes on into the next ones, six times as far as the program came in the
last quarter of a second.

The first version swept at every lookup that went to the grid. git's many missing names set it off again and again, and one `git status`
fetched 42 MB of headers for 550 files. It now sweeps only when a file that exists has to be asked about.

That was tuned on 550 files, and failed on 5,500. There git stats from eleven threads, each of which set off a full sweep, and the answers
grew old before they were used: `git status` took 86 s and fetched 358 MB. Sweeps now share one lead, less what has been asked for and not
yet used. That gave 22 s and 96 MB, and cost the small tree 0.4 s.

One question to each server about many files was planned, and not built. Requests on one connection already go side by side, so it would
save no round trip. A reply is mostly a signed header, which it would not shorten.

## SQLite

Only the holder of a database's lock touches its journals, so the lease is also the right to know that they are missing. The lease is
taken side by side with the look at the database, which counts if nobody else has had the lease meanwhile. That leaves five saves in
a commit, all of which SQLite orders itself. With one spare journal, each commit waited for the last one's to be emptied, so two take turns.

## Results

The figures are in [docs/mount.md](../docs/mount.md#speed). Four programs are slower than was aimed for, and what is left in each is round
trips that come one after another:

| Program | What is left | What would remove it |
|---|---|---|
| vim | 19 saves. Three make empty files that vim removes at once | Keeping an empty file ready in each directory |
| `cp` | Two saves of 54 ms: the name, which `O_EXCL` needs, and the content | A smaller directory page. Sending one to ten servers takes 8 ms |
| `rm` | One save for each file, and six round trips for each directory | Removing a directory without waiting for its files to be freed |
| git | About twenty opens of small files in each command | Hushing files too |

## Wrong guesses

- Believing a directory for 1.6 s, with a refresh in the background, stayed within the manual's two seconds. But a fresh entry could then meet
  an old version, and show a time that the directory never had. An entry whose time is for a later version now has the version asked for.
- A save was taken to be exactly what was sent if its header named no newer editor. Once a session could leave a mark for itself, every
  second save of an open file failed with `ESTALE`. It now looks only at other sessions.
