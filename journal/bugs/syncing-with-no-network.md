# A folder said "Syncing" for 20 s with no network, and counted unanswered checks

**Found by:** an independent tester of the app, and a reading of the sweep.

**How it showed:** The network was cut during an upload.

**Cause:** It asked only after 25 s of quiet, or waited for a step's timeout. The sweep went on after a request with no answer as after one with no news.

**Fix:** While it works, it asks every 5 s, and is offline once no holder has answered anything for 5 s more. The sweep asks up to four holders, and otherwise does not count the round.

**Cost:** One small read every 5 s during transfers. "Syncing" can still last about 10 s.

**Test:** `tests/sync/test_all_synced.py`, the last two tests.
