# A copy of a longer left-out file was sent after its original had changed

**Found by** an independent tester of the folder's fixes. `cp .env .env.old; echo K=v >> .env` sent the copy 14 times of 20 if `.env` had 60 lines, and never with 5.

**Cause.** The original counted as changed only if its 16 sampled lines differed. Otherwise the copy was compared with its new start alone.

**Fix.** Any change counts. The tester's script then sent none of 10.

**Cost.** A new file with the same sampled lines is kept out and named, also in the first scan after a start.

**Test.** `sync/test_limits.py::test_so_does_one_whose_original_has_changed_too_little_for_its_sample_to_show`.

**A race remained,** which another tester found. If the original changed after a scan had taken its paths, and before it compared the copy, the change was not noticed. That sent 8 copies of 56, with a pause of 0.1 s before the edit.
The original's time of change is now checked after it has been read. The same script then sent none. `test_and_one_whose_original_changes_during_the_scan` shows it.
