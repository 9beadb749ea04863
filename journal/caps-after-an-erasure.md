# Write caps that are given out after an erasure

## The problem

Servers hold an erased version for eight days, and show it to whoever proves the file's write cap. A directory's earlier
versions have the caps of its former entries. So a write cap that is given out after `rm --final` or `history --forget`
opens what was erased. `tests/versions/test_limits_of_holds.py` shows it, and it is still open.

## Options

| Option | Outcome |
|---|---|
| Servers show an erased version only to its owner | Not built. The owner of a shared directory could then not restore a colleague's files after a theft |
| Servers show it only to those who had the cap before the erasure | They cannot know who did |
| `cap` refuses while the tree names a file that is erased and held, as it does for files that were moved out | Built: [the patch](patches/refusing-caps-after-an-erasure.patch). Dropped, for the reasons below |

The patch refuses after `rm --final`, and after `--forget` of the file or of its directory, and gives the cap once the
hold has ended. Its message offered `unshare` as the quick way out, and a test of that advice failed.

`unshare` copies a directory with the old caps in it, and then rewrites each name. So the history of the copy names the
old files, which are deleted and held. That is one more way to the same leak. It also means that the patch refuses a
write cap for eight days after an `unshare`, which is just when a member wants to give a new one out.

## What a cure needs

`unshare` must first erase the history of each directory that it has made. A run that spans a midnight would still leave
a held version with old caps. And without a way out that keeps history, emptying the trash would keep a member from
sharing any directory above it for eight days.

## What was kept

The patch's search, as a warning: `cap write` and `share add --write` name the files whose erased content the cap opens. That is no cure, so the issue stays open.
It asks about every file of the tree, and `--force` skips it. The API, the app and a move into a share say nothing. `tests/versions/test_caps_after_erasing.py` has five ways to erase.

The search does not enter a directory that was itself erased. On a local grid, a day after the files were made, `rm -r --final` of a subdirectory gave no warning, and another member read its file by the new cap and `get --at`.
`rm -r` and `trash empty` gave none either. On 500 files, `cap write` took 2.0 to 3.6 s on a busy machine, and 0.5 to 0.7 s with `--force`.
