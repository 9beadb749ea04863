# What was left out stays out

## The problem

In 0.3.0 a path was left out only while the synced list said so. When two members changed the list while apart, one's line
went into a conflict copy, and her `.env` was sent. A colleague's rename of `project` sent `/project/private/`. The other way round, a
rename to a left-out name looked like a deletion, and was followed everywhere.

## Remembering

| Option | Why not |
|---|---|
| A list for each device, never synced | Each new device sends `node_modules`, and a rename of a parent still defeats an anchored line |
| Keep every line that the list ever had | Renames again, and negations from two lists do not combine |
| Release what the member's own edit of the list uncovers | An editor's stale buffer and `git checkout` are local edits too |
| Release what was synced before and has not changed since | She adds a password to it later, believing it left out |
| **Note each path and identity, until `--release`** | Chosen. Its price: after a wrong line is taken back, each device must release what it had left out |

The notes are a file of their own, since members are told to delete a damaged database. Default patterns are not followed by
identity: `x.tmp` is meant to become `x`. A member's `*.part` cannot be told from her `*.key`, so a finished download that her own
line named is kept out, and shown. A guess from its age would have sent a new `.env` that was renamed.

A list that cannot be used holds back new files. Git reads such a list as empty, but 0.3.0 followed symlinks, so a member who had linked
hers to `.gitignore` would have sent everything at the upgrade.

A move to a left-out place is held, and not forgotten. Forgetting would fetch the thing again, and make a conflict of each
editor's save that a scan catches between `x~` and the new `x`.

## The matcher

On the 2,000 lists that `tests/sync/test_patterns.py` generates, which are rich in odd lines, `pathspec` raised an error
for 295 and differed from git 2.39 for 383 more. It also takes exponential time on `*a*a…*b`. Bindings to libgit2 or to Rust's `ignore` were not
tried: each is a native dependency with a matcher of its own. `patterns.py` differs from git for none. The generator leaves out `a**/b`, where
this follows git's manual, and reads the stars as one.

A scan of 100,000 files after a restart took 3.7 s before and 1.9 s after, and a further scan 1.4 s and 1.6 s (`python -m bench.scanning`, one run
each on a busy machine). Looking at one changed file went from under 1 ms to 26 ms, since each scan now checks what has gone. The plan that follows takes 250 ms.

## Details that the manual leaves out

The folder also keeps out a new file that looks like a copy of a left-out one, such as `.env.old`. If a left-out file has vanished or been replaced while `sync` was stopped, it keeps out every new file. Releasing a directory lets in all of those in it.

A file that you move out of a left-out directory is synced. One that you move into it stays on the grid, and so does a deleted one that may have gone there. If you did delete it, `--release` sends the deletion.
