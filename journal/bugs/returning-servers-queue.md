# A server with an empty disk held up others that returned

**Found by** a reading of the project's own notes.

**How it showed.** In the planner, a returning server with its shares waited for as long as another was being refilled.

**Cause.** Moves that had begun came first, and one slot moves at a time.

**Fix.** Servers that still have the slot's shares come before those.

**Cost.** Two moves of a group may overlap.

**Test.** `tests/protocol/test_succession.py`
