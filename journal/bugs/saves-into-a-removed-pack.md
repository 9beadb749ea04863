# Servers went on acknowledging saves into a pack that had been removed

Found by an independent tester of disks.

**How it showed.** Files that were saved after `rm data/*/pack-*` had ten shares until the next restart, and then none.

**Cause.** The open descriptor still took writes, and only the logs and manifests were checked for their names.

**Fix.** A pack is checked before each write and before an upload's commit. Every pack's name is checked before a checkpoint frees
the log. The store then reopens, replays the log, and notes what it lacks.

**Cost.** One `stat` for each write to a pack, and one listing of the folder for each checkpoint.

**Test.** `tests/store/test_read_errors.py`: `test_nothing_is_entrusted_to_a_pack_that_has_been_removed`.
