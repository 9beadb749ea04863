# A refused WebDAV `COPY` had removed its destination

**Found by** an independent tester of the connectors. Near the quota, a directory was copied onto a file. The answer was 507, and the file was gone: it had been trashed first, and had then given way to the copy.

**Cause.** `COPY` and `MOVE` removed a destination of another kind before their own work. `COPY` also removed each subdirectory's extra names before it copied the next.

**Fix.** `COPY` makes all its copies first, under passing names where another kind is in the way, and removes last. Both requests spare what they have trashed, and put it back if the rename fails.
A hidden, expected entry would be tidier than a passing name, but its row has no caps, so a killed copy's tree could not be found from it.

**Cost.** Colleagues see `being copied …` meanwhile, and it stays if the server is killed.

**Tests.** In `mount/test_webdav_replacing.py`: `test_a_copy_that_finds_no_room_leaves_its_destination` and `test_a_destination_comes_back_if_nothing_could_take_its_place`.
