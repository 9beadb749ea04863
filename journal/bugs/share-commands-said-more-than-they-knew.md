# `share add`, `remove`, `forget` and `list` said more than they knew

**Found by** an independent tester of sharing, and one who tried other products' public bug reports.

**Seen.**

- `share remove` by a path through a link said "can read nothing new", while the person reached the place from above.
- `share add` said that a writer of a directory could only read what was in it.
- A colleague could share part of the owner's tree, and removing that guest cut off the owner's people.
- `share forget` always failed once a link had the share's old path. If the share was in the trash, it failed once, and then dropped the person from every list.

Reading showed more of the kind: an alias that was added by a cap hid what was above it, a link in another share was not counted, and people vanished from the list while an `unshare` was cut off.

**Cause.** Each command looked only along the path that it was given, in its own way.

**Fix.** `sharing/reach.py` gives every way to a place, by the path where it lives, and the four commands ask it. Someone who cannot be shut out loses their code, and stays listed.

**Cost.** A place that has ever been linked or given by cap takes a walk of the member's other shares. One that is named by a cap takes a search of the member's trees. A directory's writer can no longer be given a part of it for reading.

**Left.** Whoever was sent a bare cap is unknown, and is listed as that. A link that a colleague has made between two shares leaves no mark, and is not sought.

**Test.** `sharing/test_reach.py`.
