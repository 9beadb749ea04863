# `catch-up` forgot one of a member's earlier keys

**Found by** an independent tester of the operator's tools.

**How it showed.** A member was rekeyed twice, and a third time from an outdated folder, which then caught up. Her first recovery code and the code from `coop code` then opened no alias.

**Cause.** The servers' list of her former keys replaced the folder's longer one. They were united only if both copies had rekeyed her.

**Fix.** They are united for every member who has a device key.

**Test.** `tests/keepers/test_namesakes.py::test_catching_up_forgets_none_of_a_members_earlier_keys`
