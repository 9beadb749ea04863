# Emptying deletes an entry only as it was removed

**The problem.** [Notices](notices-follow-the-name.md) make a removed file refuse saves, but two cases have none: the time after a killed `rm`, and a file that is charged to a revoked member.
Expiry and giving way compared the entry with its fingerprint, and so kept such a save. `trash empty` did not, on the ground that the member had asked for it. But the member had asked to delete what was removed, and could not know of the save.
Each case had an expected failure. A third had none: a save between a healthy `rm`'s reading of the file and its notice.

| Option | Verdict |
|---|---|
| Post the notice before taking the name | Ends the first case only, and a killed `rm -r` leaves named files that refuse saves |
| Keep a revoked member's notice in a second file, or let a save leave the cost where it is | Ends the second only. One adds a read to such saves, and the other changes what servers validate |
| Delete a file only if it has a notice | A save that came before the notice is still lost, and a revoked member's file could never be deleted |
| **Empty by the rule of expiry** | Chosen, and the only one built. It covers all three, and entries from releases without notices |

So every way out of a trash but `rm --final` now goes through `trash/unchanged.py`, whose deleting save checks the fingerprint, and which `model/expiring.py` checks.
What has changed gets its name back, with all that leads to it. The command empties the rest and then fails, naming it, since its member may believe that the content is gone.

**What it costs.** Emptying reads each entry's files once or twice more. A tree that nobody could read at its removal has no fingerprint, so it comes back too, and takes `rm -r --final`.
In 3 of 60 random histories of racing and killed commands, something came back. So does a file that a program on a mount has written to after its removal there, as it did at expiry.

A tester found that this can leave a member stuck: far over quota there is no room to give a name back, and a file that cannot be read cannot be judged. The error then names the entry and `trash empty --force`, which deletes as the command used to.

**A wrong turn.** The first version repeated its walk while it saw rows that a killed emptying had left, and gave up after five: a freed row is dropped by a later chore. It now waits for that.

**A hole in the fingerprint.** A random test saved as many bytes as the file had, on a stand-in for the grid that keeps no times, and the save was deleted. A real program can do the same with `replace(mtime_ns=…)`, and expiry had that hole too.
A save whose given time does not advance now leaves its number in the header, and the fingerprint counts that. Moving such a time on by 1 µs would not do, since a second save could set it back. At first `unshare` and a deletion by cap dropped the mark, and release 0.7.0 does not count it. Each made a removed file come back that nobody had saved to. So copies and deletions now carry it, and it is written only under `protocol-6`.

**What is left.** The two cases still confirm a save that lies in the trash until it expires or is emptied. `trash restore` brings it back sooner.

**Tests.** `tests/members/test_emptying.py` saves at every step of an emptying that sleeps or dies, and after every step of a killed `rm`. Three older tests demanded the deletion, and now demand the return.
