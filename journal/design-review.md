# A review of the design of 0.2.0

A review of 0.1.0 had found one idea written several times, flags in place of states, and rules spread over impure code. This
second review, by a model that had written none of the code, asked what became of those, and looked for code that can go.

## Size

0.2.0 is easier to find one's way in, but it is not smaller. These are lines of Python and C, with 0.1.0 counted after its
files had been moved into today's folders.

| Folder | 0.1.0 | 0.2.0 | Change |
|---|---|---|---|
| `server/` | 5,843 | 7,759 | +33% |
| `store/` | 3,341 | 4,065 | +22% |
| `client/` | 4,928 | 7,412 | +50% |
| `protocol/` | 2,180 | 3,203 | +47% |
| `frontends/` | 3,063 | 5,691 | +86% |
| All of `src/` | 27,099 | 38,087 | +41% |

The median Python file has 89 lines, and the longest, `client/write/saver.py`, about 400. The mechanisms that were removed are outweighed by
new ones: incomplete shares, old disks, the device's cache, relays, counted names, and saving by renaming.

## How dead code was sought

| Method | Found |
|---|---|
| `vulture`, on `src/` alone and with the tests | `Suppliers.recoverable`. Its other reports in `src/` are libraries' callbacks, commands that are looked up by name, and a counter for tests |
| Module-level names that neither their module nor an importer uses | One constant. `vulture` goes by name alone, and another module had the same |
| Functions that never ran in about 80% of the simulated, store, repair and client tests | `Store.incomplete`, hidden in the same way. The rest have callers. The front ends and commands were not covered |
| A search for repeated runs of six lines | 35 pairs, all alike only in shape: lists of fields, constants and one-line forwarders |

All three names were removed. So were `bench/timeline.py`, `bench/edit_unit.py` and `bench/directories.py`, on which no page
of the manual rests. Release 0.1.0 has them.

A wrong guess: `Pull._hold` seemed dead, because leaving it out failed no test. A rebuild whose version vanishes keeps what it has
fetched, so the existing tests pass either way. But it does keep the version on the sources, which a test now checks, with its planted bug.

## What became of the first review

| Finding in 0.1.0 | Now |
|---|---|
| Two ways to compare digests and list what differs | One, in `server/compare/` |
| A near and a far way to save | One |
| Shelters and spare copies | Spare copies |
| `Gate` swapped the table of handlers, and links redialled to undo pacing | Both are gone |
| Invented words: warrant, jury, gist, steward | Gone from the manual and from `src/`. [The design](../docs/design.md) defines those that stay |
| Fetching from three shares, twice | **Still two.** `Gathering` hedges for speed, and `Intake` keeps to repair's pace |
| Asking every server, three times | **Still three:** `Round` counts witnesses, `Canvass` waits for enough, and `Census` needs no view |
| Shared bags of fields | **`Seat` has 23 and `Parts` 22,** more than before |
| Flags | **`stranded` and `exposed` remain** in the saver, and `informed` and `adopting` in `Seat` |
| Files that import each other | Two pairs, for type annotations only: `placement` and `roster`, `readahead` and `snapshot` |
| One name for several classes | **`File`, `Files` and `Step` each name three,** and over 30 names two |
| Tests that patch internals | **39 places, up from 33.** Planted bugs rewrite source text in about 19, down from 26 |

Those in bold were left, because mending them changes code on the path of a save or a join, and this review came after the
long runs of fault schedules. The two fetchers are the first to merge: each has its own handling of incomplete shares.

## The specification

The signed bytes had not changed, and the old vectors pass as they were. Reading `format.md` and `directories.md` against the code
found these gaps:

- Two tags, `names` and `progress`, were not in the table of tags.
- The rule for a header's mark did not say which mark to take when neither the number nor the clock will do.
- An entry's field types, the form of a hidden row's key, and the sign of a time in format 1 were not given.
- Editors had no vector, and directory format 2 had one entry.

`editors.json` and `directory.json` are new. Their checker shares no code with the product, but its author had read the product's
parser, so it is weaker evidence that the page suffices than the first validator is.
