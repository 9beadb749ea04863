# A confirmed save was lost as its file expired

**How it showed.** In 3 of 4,000 random histories, an append through a cap was confirmed, and the file then expired or gave way.

**Cause.** The fingerprint was compared, the entry discarded and the file deleted in three steps. If the process died after the second, the caps took edits until someone next listed that trash.

| Option | Verdict |
|---|---|
| Delete each file on the version that was compared, and discard the entry last | A restore in between, or a kill, would bring back a tree with dead names |
| Compare again before freeing | Narrows the gap only, and a tree that is half freed matches nothing |
| Keep the fingerprint in the discarded row, and compare it in the save that deletes | Chosen. A file that has changed goes back to the trash, and gets its name back. It costs no request |

**Left.** A tree has one fingerprint for all its files, so the gap stays for trees. Closing it takes a version for each file, and somewhere to put a survivor whose directory is gone.
[That came later](../expiring-trees.md). A surviving file has lost its pointers, which are deleted first.

**Test.** `tests/names/test_finds.py`: `test_a_save_that_is_confirmed_while_its_file_expires_or_gives_way_is_kept`.
