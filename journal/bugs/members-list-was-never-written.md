# A successor's list of members was never written if key folders were full

**Found by** an independent tester of the operator's tools.

**How it showed.** `take-over` succeeded while every server's own folder was full. Room was made, and later all servers restarted. Every member was then shut out, until `take-over` was repeated as `doctor` advised.

**Cause.** A server kept the list in memory, tried once to write it, and only logged the failure. The roster that names the list is in the data folder too, so that came back without it.

**Fix.** The server tries again every 2 s. Refusing the list instead would let full folders keep a thief in power.

**What is left.** If all servers restart while their folders are still full, `take-over` must be repeated. `doctor` passed such a folder, and now names it (`tests/keepers/test_cut_off.py`).

**Checked** on eleven real servers: both members saved after the restart.

**Test.** `tests/keepers/test_simulated.py::test_members_stay_in_although_no_key_folder_had_room_for_their_list`
