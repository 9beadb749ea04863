# A revocation from a restored keeper's folder vanished

**Found by** an independent tester of the operator's tools.

**How it showed.** A backup had Sam as revoked, and the servers as reinstated. `coop revoke Sam Kim` from the backup, `catch-up` and `publish` left Sam in, and nothing said so.

**Cause.** `revoke` skipped those whom its own roster barred, so the merge saw only the reinstatement.

**Fix.** A roster notes the keys that it was told to shut out again, and a merge keeps just those out. `catch-up` names every member whose standing or quota it changes.
A server that both copies have rekeyed now gets a third key, as a member does: at one serial the two had made the same key.

**Cost.** A section of six bytes a key, in that one roster.

**Test.** `tests/keepers/test_namesakes.py`
