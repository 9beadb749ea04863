# `unshare` of more than about 1,000 files stopped with exit 5

**Found by:** random histories of name commands with kills, on real processes. After 15 minutes, saves failed with all servers up.

**How it showed:** Of 1,300 files, some kept their caps, with "fewer than the 7 holders needed could answer". From then on, each further copy,
each new trash and each first lock of that member waited 10 s for its turn.

**Cause:** A file whose key others may know begins with a claim. Servers allow a member 1,024 claims on unknown files and then one every 10 s, since nobody
is charged for them. They also counted those that a version followed.

**Fix:** Such a claim is given back when the member stores a version. That frees nothing which a new key, with no claim, did not already allow.

**Cost:** Up to 1,024 indexes in memory for a member who leaves claims behind. Servers of 0.4.0 keep the old ration.

**Test:** `tests/simulation/test_greedy_members.py`, `test_only_claims_that_no_version_follows_are_rationed`. On real processes the 1,300 files now take one run.
