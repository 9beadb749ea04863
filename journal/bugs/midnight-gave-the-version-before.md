# A midnight gave the version before

**Seen.** Four stand-ins and three liars confirm a small edit of a file that the stand-ins have not yet fetched. A thief deletes the file after midnight. Until repair had run, a read of that midnight gave the content from before the edit, with no warning.

**Cause.** The device took any version that it could not fetch for a failed save. That rule is needed: three liars can vouch for a failed save that one honest holder has, and then withhold it.
But a saved version cannot be fetched either if its other chunks lie only in older copies, or if two of its four honest holders are silent. We found that second way, and a third, while fixing the first: with one of the four silent, only three list the version, and it was not even tried.

| Option | Verdict |
|---|---|
| Fail whenever the highest version cannot be fetched | Never wrong, but liars who merely withhold would block an exact restore for eight days, and so would a slow repair |
| Pass over only a version that no holder has a notice for | The shelf keeps no notices, and a thief can sign one |
| Borrow chunks from other versions, and pass over what is still unreadable | Ends the first way only |
| **Borrow, and pass over only what the answers rule out** | Chosen |

A saved version has each chunk on four honest servers. So it is ruled out if every holder and former holder has answered for every copy that it lists, some chunk still lacks three shares, and a second listing shows that no copy has moved meanwhile.
A version that fewer than four list is ruled out unless the silent servers could make it four. Anything else is a doubt: the call fails, names the silent servers, and `--partial` takes the version before.

Servers borrow with `lending.py`, which builds one share. Devices already had `AnyVersion` for current versions, so they use that. Its limit of 16 versions is lifted on a second try, since a thief can add any number.

**What remains.**

- Liars who vouch and then stall, and do not refuse, look exactly like honest holders that have gone down. So they can force `--partial`, which then gives the right version.
- At first, four silent servers cast doubt even on a version that nobody listed. But a group remembers up to 20 former holders for good, so on a large grid some group of nearly every tree would have four away. Now one server must list it.
  So if all seven that took a save lie or are away, which is possible only with former holders, the version before is given.

**Also found.** A thief's deletion that erased no history hid the held versions from a read by cap, which said that the file had been deleted.

Tests: `tests/versions/test_unrepaired_holds.py`.
