# A folder said "Syncing" for 20 s with no network, and counted unanswered checks

**Found by:** an independent tester of the app, and a reading of the sweep.

**How it showed:** The network was cut during an upload.

**Cause:** It asked only after 25 s of quiet, or waited for a step's timeout. The sweep went on after a request with no answer as after one with no news.

**Fix:** While it works, it asks after 1 s of silence. It is offline at once if the system has no route to any holder, and otherwise once none has answered anything for 5 s more. The sweep asks up to four holders, and otherwise does not count the round.

**Cost:** One small read every 5 s during transfers. A network that drops packets without a word still shows "Syncing" for up to 7 s, since a slow line looks the same.

**Test:** `tests/sync/test_all_synced.py`, `test_silence_during_work_is_called_offline_before_the_read_gives_up` and the next.
