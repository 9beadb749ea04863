# A symlink that took a file's name erased it, with all its versions

**Found by:** a test of ransomware on a mount. `ln -sf x file` left no trash and no history, for 16 files of 16.

**Cause:** A rename counts as a save, so it puts nothing in the trash. That is safe only because the new file takes over the old one's
caps and versions. A symlink or a link can do neither. Likewise, a directory that was renamed over an empty one deleted it if its trash was empty,
though its earlier versions were the only way to the files that had been moved out.

**Fix:** Such a file goes to the trash as if it had been removed, in the same edit, and its caps work until it expires. `mv -f` then needs no copy.
A replaced directory is deleted only if it has never had a name in it.

**Test:** `tests/versions/test_replaced_names.py`.

**What the fix broke:** `rmdir` of a directory that had lived moments asked the same question, so a program's scratch directory went to the
trash once it had held a file. It has its own question again: empty, with nothing in its trash. The test of commands that are cut off counted
the replaced file as a leak; it now requires that file to be whole and in the trash, and to be freed when that is emptied.
