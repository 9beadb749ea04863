# Members' ids and authors' keys are in signed lists

## The problem

Three faults came from facts that only one copy of the keeper's folder knew. After a succession a member can have two
ids: the former keeper's, and a new one from `coop code --anew`. Only `members.json` said which was in use.

- Another copy gave a quota to the old id, to no effect.
- The copy that had made the new id forgot the old one, so its `revoke` left devices in that another copy had rekeyed.
- A backup guessed from "the old id is revoked, and the new one has a quota", and otherwise advised `reinstate`.

A fourth was that a former keeper could have a version shown as "NAME (unverified)", exactly as that member's own were.

## Ids

Every roster that lets either id in now lists the pair, and whether the old one is replaced, in 45 bytes. Two copies'
lists are joined by union. The guess is deleted.

Setting a quota on both possible ids cured the first fault by itself, and is kept, since a copy may not have caught up.
But it would have made the old guess misfire: a quota followed by a revocation looked like an invitation anew.
Remembering the old id in `members.json` would have cured the second, except for an id that only another copy had
been told with `rekey --id`. The price of the list is that `--anew` always signs a roster.

## Authors

| Option | Verdict |
|---|---|
| Show every unproved author as unknown, and no more | It ends the forgery, and also every inherited member's name, for good, even after a friendly hand-over |
| The successor signs a new badge for each member | 64 bytes each must reach every device, by way of servers whose list has to fit in one message |
| Readers fetch the list of inherited members | Checking a credit would need the network, also in the middle of a save that combines appends |
| **The writer carries a path into that list** | Chosen. The roster has the root, so checking stays a pure function. A header grows by about 180 bytes at 1,000 members, and only after a succession |

The first plan used the list as it was, with ids and own keys. That proves who signed, but not their name: a former
keeper who is also a member could have signed a badge with the victim's name for their own id. So the list has a second
hash for each member, which covers the name that four registrars had before the theft.

Versions from before the succession now show as unknown until they expire. Nothing tells them from forgeries.
