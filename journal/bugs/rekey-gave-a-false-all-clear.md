# `rekey --unshare` gave a false all-clear, and a replacement device was never asked

**Found by** an independent tester of the operator's tools, and the rest by reading the code around it.

**How it showed.** It said that the lost device's caps opened nothing, while a read-only link in `home:` still did. `join --rekey` only printed a warning, and at `rekey`'s question a bare Enter left the thief in.
A second run named aliases that had since been unshared by hand, and unshared `home:` again, erasing its new history.

**Cause.** Only aliases and writable links were looked at, and nothing recorded which caps the thief had known.

**Fix.** The device notes the indexes of those aliases and links, and of the trees that are done. Each is named for as long as its old cap opens something. Both commands ask, and want a yes or a no.

**Why the default is to ask.** Unsharing erases history, so it must not happen unasked. Without a terminal the command [needs a flag](rekey-in-a-script-left-the-thief-in.md).

**What is left.** Only their owners can unshare others' directories. Another device has no notes, so there a run starts from the beginning.

**Test.** `tests/operations/test_stolen_devices.py`
