# A new recovery code had the addresses that its servers had left

**Found by** a second look at [the case of ten servers that move](devices-forget-new-addresses.md), whose script only reported it.

**How it showed.** Ten servers had moved one at a time, with no new roster. A code that a working device printed then could not be joined with: "none of the servers in this code answered".

**Cause.** The code took its addresses from the roster. A joining device also dropped the changes of address that came with the roster.

**Fix.** The code has the addresses that the device knows, and `join` keeps the changes that it is told.

**What is left.** A code that was printed before all seven of its servers moved cannot know where they are. It needs `--roster`, with a roster that lists the new addresses.

**Test.** `tests/operations/test_addresses.py`
