# While a group moved, kept versions were said not to exist

**Found** by an independent tester: with ten holders replaced by ten on slow lines, `get --at` exited 2 until the copying ended.

**Cause.** Devices asked only the holders, and took seven empty lists for the truth.

**Fix.** A holder says when it is behind with a file, and names the former holders. `Lists.gather`, which devices and repair share, asks those and the stand-ins unless four holders have caught up and agree.

The new timing made `test_versions_outlast_bad_sectors_on_every_shelf_again_and_again` show an older fault: a read used only the seven holders whose lists had come first. It now asks the others when those lack a chunk.

An independent tester of the fix had one lying holder name three accomplices, whose lists then made four. A former holder is now asked only if four holders name it.
The lists of stand-ins count on devices too, as they did in repair, so the three liars are among the whole council.

**Cost.** In that case a listing takes a second round, of up to three seconds if a server is silent.

**Test:** `tests/versions/test_handing_over.py::test_earlier_versions_are_read_from_former_holders_until_they_have_moved`.
