# `rekey --unshare` broke links between a member's aliases

**Found by** an independent tester, before the option was released.

**How it showed.** After `ln work: home:work`, it refused `home:`, saying that the link's cap still worked, and then unshared `work:`, which left the link dead. A read-only link died without a word.

**Cause.** An unsharing mends only aliases and the links in its own tree.

**Fix.** `rekey` leaves a tree alone if a link leads into it from under another writable alias, and names the link. Mending the link instead could show the fresh cap to the thief.

**Cost.** The thief's caps for that tree work until the member removes the link and repeats the command. All aliases are walked once more for each tree. Links in trees that the member cannot write end, like any cap that was given out.

**Test.** `tests/operations/test_stolen_devices.py::test_an_alias_that_another_links_into_stays_and_is_named`
