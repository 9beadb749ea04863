# One read-only link in its target stopped `cp -r`

**Found by** an independent tester of names.

**Seen.** Exit code 4 at every repeat, before any small file.

**Cause.** Every refusal ended the whole copy.

**Fix.** A read-only cap under a writable target, or a colleague's full quota, skips and names that file. The second was not run.

**Test.** `members/test_collisions.py::test_a_read_only_link_in_the_target_stops_no_other_file`.
