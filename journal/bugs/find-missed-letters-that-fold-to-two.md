# `find --name` missed names with İ or ß

**Found by** an independent tester who tried other products' public bug reports.

**Seen.** `Stra?e*` did not find `Straße.txt`, nor `inşaat*` `İnşaat.txt`. Both exited 0.

**Cause.** Name and pattern were case-folded, which makes two characters of those letters, while `?` and `[…]` match one.

**Fix.** A name is found if it matches folded, or letter by letter with case ignored. Either alone misses something: only folding finds `ß` by `ss`.

**Test.** `members/test_finding.py::test_a_letter_that_folds_to_two_is_still_one_letter`.
