# A time gives its own version, or an error

## The problem

Save "one", append "two", note the time, and append "three". In 0.7.0, `get --at` gave "one" with a warning and exit code 0, and `restore --at` wrote that back.
Most edits in place are not kept, so this was the usual case for logs and databases. A device with a fast clock caused the same, and a restore that skipped an erased file also ended with 0.

## Options

| Option | Result |
|---|---|
| Keep every edit | A busy file passes its 1,024 versions in minutes, and thinning makes the same gaps |
| Fail on every doubt | The first trial. 23 of 125 nearby tests failed, each by a new refusal. It also refused a path that nothing had then, as after a rename, where the answer is right. And it left the member to guess another time |
| **Fail on every doubt and on whatever was erased, and name the nearest times that work** | Chosen. 59 of 324 nearby cases failed at first, and each needed only `partial` or tested the warning itself |

## Finding the nearest times

The nearest version of one file is no answer for a tree: at that time another file may be in a gap. So each doubt gives the times at which it may end, the search leaps past all of them, and it reads the tree again there, twelve times at most.
Only a time that has been tried is named. Each file's versions are listed once for the whole search.

Holders date the end of a version to the second. A version that was replaced within its own second was therefore in doubt at the very time that `history` showed for it, which rounds up.
A version now counts as certain for its first millisecond, and `history` shows milliseconds when the gap is that close.

## What it costs

A tree with a file from before 0.6.0 needs `--partial`, or a midnight. Such a file has only a time of modification, which any program can set. Holders now note the day on which a copy came, which lifts that doubt for whatever they have stored since the upgrade.

Holders cannot tell a fast writer from their own slow clocks. The test that demanded the exact version after such an edit could never pass, and now demands that version or an error.
