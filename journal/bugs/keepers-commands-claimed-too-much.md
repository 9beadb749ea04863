# Three false messages around the keeper's key

**Found by** an independent tester of the operator's tools, the last two as leads.

**How it showed.** After a succession, servers in their first run logged that their keys were gone. A former keeper's `coop invite` printed codes that could not work. With `TENFOLD_PASSPHRASE_FILE` set, `coop passphrase` kept the old passphrase and called it new.

**Cause.** The server asked an identity that it had loaded before making its own key. `coop` did not look at the serials that servers gave. Both passphrases came from one variable.

**Fix.** The server asks the identity that it runs with. `coop` refuses if four servers name a later term. A change of passphrase needs `--new` while the variable is set.

**Test.** `tests/keepers/test_cut_off.py::test_a_repeated_take_over_keeps_a_member_who_has_enrolled_meanwhile`, `tests/keepers/test_namesakes.py`

## Three more leads

- **`code --table --anew` gave a new id to a member who had files but never enrolled.** It now asks the servers, and refuses a table with such a member. `tests/keepers/test_cut_off.py` shows it.
- **`coop trustees` could not be repeated** if it was killed after signing, so nothing said to publish. That showed when the same file's kills were extended to `trustees`, `refresh`, `passphrase` and `publish`. Naming the same five again now succeeds. A repeated `coop enable` was as silent, and now says that the roster may need publishing.
- **A server that was away during a second succession once did not catch up.** It did in four runs on real processes, with pauses of 0 to 45 s. [An undone key](undone-server-key-spoilt-views.md) had that symptom, but it is not known that the cause was the same.
