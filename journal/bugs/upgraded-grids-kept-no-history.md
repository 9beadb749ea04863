# An upgraded grid kept no history until three switches were found

**Found by** a review of the project's documents and journal.

**How it showed.** On a grid from 0.5.0 every overwrite was final until the keeper had enabled two features and each member had run `history --on`. Nothing said so.

**Cause.** Release 0.5.0 can neither hold nor read a file with history, so it had its own switch.

**Fix.** Once older devices are shut out, any roster that the keeper signs switches history on, if all servers that answer have it. `status` and `doctor` say what waiting costs. `coop enable history` still works.

Older files were [mended later](old-files-kept-no-history.md).

**Cost.** Until then, `coop` asks every server for its features.

**Test.** `tests/operations/test_upgrades.py`

Older files were [mended later](old-files-kept-no-history.md).
