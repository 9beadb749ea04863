# `sed -i.bak .env` uploaded the secret

**Found by:** an independent tester of the synced folder.

**How it showed:** A left-out file was renamed and its name used again. Depending on the order of the listing, the
renamed one was sent.

**Cause:** Noting the new file under the path dropped the old one's identity.

**Fix:** Such identities are kept, on disk, up to 10,000. A snapshot for the one scan would not do, since the new name
may be seen only by the next.

**Cost:** None.

**Test:** `tests/sync/test_staying_out.py`, `test_what_is_renamed_stays_out_although_its_name_is_used_again`.
