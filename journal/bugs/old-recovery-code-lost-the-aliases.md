# After a theft and a succession, an old recovery code opened no alias

**Found by** an independent tester of the operator's tools.

**How it showed.** A member ran `rekey --unshare`, the keeper changed, and the member later joined with their first recovery code and the successor's key. No command led to their files.

**Cause.** The list had moved under a device key that only the former keeper can make.

**Fix.** `rekey` takes that keeper's code too, only to look for the list, and the error says so. `rekey --unshare` says that older recovery codes may not do.

**What is left.** With no device, no newer recovery code and not that code either, the files are out of reach. The member then knows only what the thief knows, and the successor can add nothing.

**Test.** `tests/keepers/test_cut_off.py::test_a_former_keepers_code_leads_an_old_recovery_code_to_the_aliases`
