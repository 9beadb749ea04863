# A test of the mount's traffic failed now and then

**Found by** a full run on a busy machine: `test_a_small_change_to_a_large_file_moves_less_than_a_segment`.

**Cause.** The test's empty file had a new row, which its maker marks as made half a second later. A mount that saw the row first made that save of the directory too, inside the measured window.

**Fix.** The test waits until the row is marked. Its limit and its change are the same.
