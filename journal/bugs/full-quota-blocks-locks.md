# One member's full quota blocked everybody's locks on a file

An independent tester of the connectors found it. `SELECT` gave "disk I/O error" to the database's owner.

**Cause.** Taking a lease grows it, and it counts against whoever first locked.

**Fix.** Leases use the overdraft. Their content is unchanged, so 0.4.0 understands them. If a lease's owner is past even that, as
under a lowered quota, the member who locks takes over its cost. A free lease that is not empty would also have cured it, but 0.4.0 would wait 15 s for each.

**Test.** `tests/mount/test_locked_content.py`.
