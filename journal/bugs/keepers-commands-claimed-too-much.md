# Three false messages around the keeper's key

**Found by** an independent tester of the operator's tools, the last two as leads.

**How it showed.** After a succession, servers in their first run logged that their keys were gone. A former keeper's `coop invite` printed codes that could not work. With `TENFOLD_PASSPHRASE_FILE` set, `coop passphrase` kept the old passphrase and called it new.

**Cause.** The server asked an identity that it had loaded before making its own key. `coop` did not look at the serials that servers gave. Both passphrases came from one variable.

**Fix.** The server asks the identity that it runs with. `coop` refuses if four servers name a later term. A change of passphrase needs `--new` while the variable is set.

**Test.** `tests/keepers/test_cut_off.py::test_a_repeated_take_over_keeps_a_member_who_has_enrolled_meanwhile`, `tests/keepers/test_namesakes.py`
