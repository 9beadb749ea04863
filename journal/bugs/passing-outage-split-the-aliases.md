# An outage during `rekey` left two lists of aliases

**Seen.** Eight of ten real servers were paused while `rekey --unshare` first read the list of aliases, and then resumed. The command succeeded. The member's other device, given the new key, stayed on the old list:
`ls home:` said that the file had been deleted, and a new alias went into a list that the thief's secret opens.

**Cause.** A thief can leave the list unavailable for good, so `rekey` copies its newest readable version and leaves it in place. It did so after any one failed read. But other devices move only when they find the old list deleted.

**Fix.** Listing the versions takes seven holders. Once they have answered, the list is read again, and is moved as usual if that works.

**Left.** A second outage between those two steps still looks like a thief's work. Nothing tells the two apart, and each other device then has to take caps back too.

A device could go over as soon as it finds the new list. But it would then also go over in the middle of a move, and never finish one that was cut off. So this stays a known issue, with a strict `xfail`.
