# A path through a new directory was called missing

A recursive copy through fsspec failed once, on a loaded machine, with "no server that should hold this file has it".
Its files are copied side by side, and each makes the directories above it. No release had the fault.

## Cause

A directory gets its name first and its first version a round trip later. Whoever looks the name up in between makes
the directory before going on, so a lookup that goes name by name never meets an unmade one.

A lookup also asks all the directories that it expects on the path at once. Those guesses used to come only from
finished lookups, whose directories exist. Then they began to come from the cached pages of the parent as well, and such
a page can have a name that is not made yet. The servers rightly said that they had no such file, the parent's lookup
then made it, and the lookup used the earlier answer.

## Options

| Option | Verdict |
|---|---|
| Take no guess from a row that is marked new | It mends one source of guesses. A lookup that could not make the directory leaves such a guess too |
| Ask again, in turn, if a directory that was asked ahead was not found | Chosen. It holds wherever the guess came from, and costs one more read only where the lookup would have failed |

Batched copies and the announcing of saves were suspected too, and had no part in it. A claim that is made ahead for an
unmade file is harmless: it finds no base, and is dropped.

## Tests

`tests/simulation/test_next_process.py` has a name whose maker stopped before the first version, and twenty saves side
by side that each make their directories. Both gave the same error before the change.
