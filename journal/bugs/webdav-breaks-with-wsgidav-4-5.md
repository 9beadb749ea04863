# With WsgiDAV 4.5, WebDAV refused some names and lost some locks

Found by CI, which installed the new release on the day that it appeared. `pyproject.toml` set no upper bound, so a member's fresh install would have got it too.

**How it showed.** A MOVE or COPY to a name with `?` or `;` got 400, and three tests failed. Reading the release's changes found two more faults that no test showed:

- A LOCK of a new name in its decomposed Unicode form was granted and stopped nobody. 4.5 makes that lock's key from the name as sent, and the provider's keys are normalized.
- The shared directory itself could not be locked. 4.5 takes the place of the pages' styles for another share inside it.

**Cause.** The connector depends on WsgiDAV's insides: how it parses `Destination`, and where it gets a lock's key.

**Fix.** WsgiDAV is bounded below 4.5. [So is fsspec](fsspec-2027-saves-halves.md). `make setup` installs the versions in `constraints.txt`, so the same commit gives the same result on another day.

**The option that lost** was to follow 4.5. Dropping the workaround for `?` would have ended the 400s and left both faults of the locks. 4.5 also answers 304 to an `If-Modified-Since` of the same second as a save, and evaluates `If` anew, beside the connector's own check.

**Cost.** Tenfold cannot share an environment with a later WsgiDAV.

**Tests.** `tests/mount/test_webdav_conditions.py`: `test_a_lock_on_a_new_name_holds_in_both_its_forms` and `test_the_shared_directory_itself_can_be_locked`. Both fail with 4.5.0 and pass with 4.4.1.
