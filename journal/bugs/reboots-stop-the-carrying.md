# A server that lost its slot for a moment in a new era forgot the old one, and stopped carrying

**Found by** an independent tester of the operator's tools, in two ways.

**How it showed.** On twelve servers with disks missing, stand-ins replaced servers that were off for 20 s. After reboots on substitute
folders, new files were lost when the disks returned. Putting disks back three at a time left old files unavailable for good.

**Cause.** Only a holder that had never been replaced kept its knowledge of an earlier era, since a successor might have acknowledged saves in it.
A substitute that took a slot over logged nothing, and its real disk counted as old.

**Fix.** A holder notes the last era in which it held a slot. No successor can have served in an earlier one, so it keeps those (`Reach`).
A substitute logs each join with its slot, and the real disk goes through the same steps when it returns. `model/reaches.py` checks both.

**Cost.** One more field in a stored view and four in the log, and one poll by each holder when an era begins. No message changes.

**Test.** `tests/simulation/test_long_substitutions.py`
