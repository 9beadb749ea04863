# An outage during `rekey` left two lists of aliases

**Seen.** Eight of ten real servers were paused while `rekey --unshare` first read the list of aliases, and then resumed. The command succeeded. The member's other device, given the new key, stayed on the old list:
`ls home:` said that the file had been deleted, and a new alias went into a list that the thief's secret opens.

**Cause.** A thief can leave the list unavailable for good, so `rekey` copies its newest readable version and leaves it in place. It did so after any one failed read. But other devices move only when they find the old list deleted.

**Fix.** Listing the versions takes seven holders. Once they have answered, the list is read again, and is moved as usual if that works.

**Second fix.** A second outage between those two steps still looks like a thief's work, and nothing tells the two apart. So the outcome no longer depends on telling them apart.
A list that cannot be deleted gets a *farewell*: an empty file whose key follows from the new list's secret and the old list's index. Other devices go over when they find either the deletion or that file.
The thief lacks the new secret, and so cannot forge one. It also spares a member whose list a thief has really spoilt from running `--unshare` on every device.

Going over as soon as the new list exists was rejected: a device would then go over in the middle of a move, and never finish one that was cut off. The farewell is written after the copy.

**That fix first lost data.** A reviewer made a third read fail, of the newest version. An earlier one was copied, and the farewell sent every device to it, so the aliases added since were on none.
Now only a copy of the newest version earns a farewell. Otherwise `rekey` fails and says so, and its repeat adds the missing aliases and deletes the old list.
