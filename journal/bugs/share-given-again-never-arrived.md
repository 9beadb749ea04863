# A share that was given again never arrived

**Found by** an independent tester who tried other products' public bug reports.

**Seen.** Someone was removed from a share, and removed its dead alias. When they were given it again, the owner was told that they could read it, and they got nothing.

**Cause.** A share keeps its id while anyone has it, and the person's list of accepted shares took that id for one that they had declined.

**Fix.** A grant says when each share was last given, and the list remembers that too. So repeating `share add` also brings back an alias that was removed by mistake.

**Cost.** While one of the two members uses both 0.8.0 and a later release, a removed alias can come back.

**Test.** `sharing/test_removing.py::test_a_share_that_is_given_again_arrives_although_its_alias_was_removed`.
