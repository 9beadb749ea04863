# A stolen device opened what its member saved after `rekey` (K37)

**Found by** a review of the project's documents and journal.

**How it showed.** With any member's pass, the thief could read, change and delete all the member's files, new ones too.

**Cause.** The list of aliases follows from the member's secret, which `rekey` kept.

**Fix.** `rekey` asks, and then moves the list to a key that follows from the secret and the new device key, and unshares the directories that were made for its aliases. Other devices find the new list by the same rule, so no fresh secret can be lost with one device. A code for a member's later keys includes their earlier ones, so an old recovery code still finds the list.

**What is left.** Aliases of single files and of others' directories keep their caps, and are named. The keeper, who knows the device key, could help the thief. A successor cannot make a former keeper's device keys, so after another `rekey` only a recovery code that was printed since the first finds the list.

**Cost.** Unsharing erases history and ends colleagues' caps, so it needs a yes, or `--unshare`. Without that the thief is as before, and `rekey` says so. `keys.json` and codes have two more fields, and the roster a section for each member who is rekeyed twice. A device of 0.6.0 does not find a list that has moved.

**Test.** `tests/operations/test_stolen_devices.py`
