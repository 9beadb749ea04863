# Taking over a lease put a database's old version back

**Found by:** an independent tester of the synced folder. The fix that made a folder hold a database's lease had caused it.

**How it showed:** `sync` was stopped, or lost its servers, while it uploaded a database. After 75 s the old database was back under the name,
and the member's was a conflict copy. A deletion was undone in the same way, also after a mount had been killed.

**Cause:** Whoever takes over a lease saves the file unchanged, so that the last holder's late save is refused. That passed for a colleague's edit.
With a save of its own unanswered, the folder took it for a colleague's undoing of that save.

**Fix:** A folder that takes over records the new version as synced, if the one before it was. If another device took over, the header shows that
only one save came since, so the unanswered one cannot have arrived and been undone. In any other case both copies are kept, as before.

Sequence numbers could not show that, since they skip.

**Test:** `tests/sync/test_databases.py`, `test_taking_over_an_abandoned_lease_is_no_edit` and the next.
