# Sharing and links stayed broken after lost disks and `revive`

**Found by** an independent reviewer of 0.8.0, on real processes.

**Seen.** After seven of ten disks were lost and both `revive` commands had run, `share remove`, `add` and `forget` failed for good, and the removed person went on reading and writing. `link list` and `link create` failed for everyone, even for a member who joined later.

**Cause.** Each hidden file had its own code for being made, read and revived, and `revive` and `rekey` each named those that their author remembered. The same mistake was made three times before, with the trash, the registers and the leases. This time the grants and the list of links were missed.

A new person's grant failed for a second reason. Its key is random, but it was read before it was made, and after a loss no server can vouch that a file never existed.

The test showed a third: a member who joined after the loss got no `home:`, because the marker of the invitation could not be vouched for either.

**Fix.** `client/api/own_lists.py` is one table of a member's lists, and joining, `revive` and `rekey` walk it. The lists of people, of accepted grants and of links are one class, `StoredList`.

- Grants are revived and then written again from the list of people. If that list has gone back further than a grant, its serial is raised, or the grant would ignore every later change without a word.
- A link that was on the lost disks is ended and freed, and `revive` says so. Reviving it was rejected: what is left of its record may be from before it was revoked, and a new link costs only a command.
- A new member's lists are made at once, but only where disks were lost. Making them everywhere would cost three files for each of 40,000 members.

**Cost.** Joining asks for three more files. The list of links now has the 4 MiB limit of the others, which is about 20,000 links.

**Left.** If the list of people has gone back, a share that only a grant remembers is named and not taken into the list again. A reader's grant lacks the write cap that the list needs.

**Tests.** `operations/test_reviving_everything.py`.
