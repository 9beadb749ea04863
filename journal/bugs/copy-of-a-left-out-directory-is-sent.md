# A copy of a left-out directory is sent (the rest of K41)

**Found by** an independent tester of the rule for copies (`edited-then-renamed-leaks.md`).

**How it showed.** With `secrets/` in the list, `cp -r secrets secrets.bak` sends `secrets.bak/key`.

**Cause.** New files are compared only with left-out files. No scan enters a left-out directory.

**Attempt, not kept** (`../patches/copies-of-left-out-directories.patch`). Each new file was also compared with what every left-out directory has at the same relative path. That reads no whole tree.
It cannot be limited to new directories, since a running folder can sync the directory before `cp` has filled it. On real processes it kept the secret out, and also work that was meant to be saved:

| With `build/` and `vendor/` left out | Result |
|---|---|
| `cp build/thesis.pdf release/` | Kept out |
| `cp -r build site` | All six files kept out |
| A new `mine/LICENSE`, with the text of `vendor/LICENSE` | Kept out |

The status named them, but said "synced", and `--once` exited with 0. A script that copies each result out of `build`, as the manual allows, would have had none of them saved.
A first scan of 2,000 files beside 200 `__pycache__` directories took 5.0 s of processor time instead of 0.2 s, and that grows with their product.

**Why it stays.** `cp -r secrets secrets.bak` and `cp -r build site` differ only in their names, so whatever tells them apart is a guess. A pattern such as `secrets*/` covers the copy.

**Test.** `sync/test_limits.py::test_a_copy_of_a_left_out_directory_stays_out` is expected to fail.
