# A replaced disk was not refilled while an admitted server had yet to run

**How it showed.** On ten servers, two more were admitted and not started. Three founders then got empty disks in turn. 35 to 39 of 82 files stayed at nine shares, with no repair waiting.

**Cause.** A stand-in puts copying off for 18 hours. Any holder that the roster did not prefer passed for a stand-in, and any preferred server without a slot for one that would bring shares back.
A newcomer has none, and nor has a server that has left.

**Options.** Asking the preferred server whether it has shares fails exactly when it is off. `seat.former` does not say who had which slot. Checking only that a preferred server once had the slot
misses a leaver whose successor is then revoked.

**Fix.** A server waits only if it took the slot in a hurry, from a holder that is still on the council, and a preferred server has had that slot. It stores whom it relieved. An emptied disk has no such record, so it copies.
Every doubt ends in copying, which costs only traffic. The case now has ten shares of every file 7 s after the last disk is ready.

**A wrong test.** The first test of the leaver retired the dead successor without revoking it, and passed on 0.5.0 too.

**Tests.** The first two in `repair/test_worn_shares.py`.
