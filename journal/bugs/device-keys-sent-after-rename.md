# The device's keys were uploaded after a rename

**Found by:** an independent tester of the synced folder.

**How it showed:** `mv config settings`, with the device's folder under `config`.

**Cause:** That folder was known only by its place.

**Fix:** It is also known by its inode, and is noted like anything else that is left out.

**Cost:** None.

**Test:** `tests/sync/test_staying_out.py`,
`test_the_devices_folder_stays_out_when_it_is_renamed_and_when_another_takes_its_place`.
