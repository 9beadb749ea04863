# Rekeying one server made devices forget where others had moved

**Found by** an independent tester of the operator's tools.

**How it showed.** After `coop rekey --server`, a device could not read with ten of twelve servers up, and `publish` refused a harmless roster.

**Cause.** A list of changes of address ended at the first whose signature failed, as that server's old one now did.

**Fix.** Only that server's are passed over.

**Cost.** A forged list can cost one failed signature for each server, where it was one in all.

**Test.** `tests/keepers/test_handover.py::test_a_rekeyed_servers_old_move_hides_no_other`
