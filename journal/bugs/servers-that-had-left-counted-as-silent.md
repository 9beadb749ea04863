# Servers that had left counted as silent witnesses for good

**Found** by an independent tester of the servers' core. Four servers were retired, handed over and were switched off. One holder with a slow clock then blocked the exact restore of a midnight, and a holder that had changed its slot could not hand its holds over.

**Cause.** A group names its former holders until the roster calls them gone, and a silent one counts as having any version.

**Fix.** A leaver that owes nothing sends `Farewell` to every server before its status says that it has left. Those who hear it name it no more, unless it takes a slot or offers shares again. A tester of the fix showed that servers which were off missed it, so holders also name those who have left in their lists, and four of them are believed. Leaving out every retired server was simpler, but one that is still handing over may have the only copies of a hold.

**Left.** A leaver of 0.8.0 says no farewell. Retiring the leaver with `--gone` ends the doubt, and the error now says so.

**Test:** `tests/versions/test_leavers.py`.
