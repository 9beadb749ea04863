# Replacing the keeper

## The problem

One unencrypted seed signed rosters and passes, and every server's and member's key was derived from it. Whoever had once held it could be any of them for ever, and
losing it froze the grid's membership. So a new signing key is the small part. The large part is that 900 servers and 40,000 members must stop being who the old seed says they are, with nobody doing anything by hand.

A study proposed four steps: name five trustees; let three sign a succession; make keys where they are used; and have servers hand out new passes from a batch. The first two stand. The other two changed, as below.

## How a succession outranks a thief

| Option | Verdict |
|---|---|
| Compare (term, serial) everywhere | Serials travel in six messages, and are the generations inside tenure numbers. A thief's serial of 2^60 would still outrank every later tenure |
| **Give each term its own range of serials, and refuse a roster outside it** | Chosen. No comparison changed. Tenures have 30 bits for it: 1,023 terms of a million rosters |

The first idea was a hash chain of successions. Two rivals then split the grid for good, and two are possible without malice: a first candidate goes silent, and the trustees sign for a second.
Letting a trustee sign only once for each link deadlocks at two, two and one dead. Letting the higher term always win leaves replaced trustees in power for ever.
The rule that remained has no chain: a machine takes a higher term that three of the trustees *whom it knows* have signed. Rivals with different trustees are mended by one that three of each sign.

## Servers

A server's key is its id in placement, views and certificates. Retiring each and admitting it anew would have moved every share. So the id stays, and the roster lists which key is in force from which serial.
That is the rule that generations already had for retired keys, so old certificates verify and groups renew by the existing path. Nothing on the wire changes until a succession.

Found while designing, each of which would have let the old seed back in:

- A server must still open sessions that are sealed to its old key, or a device that was away could not hear the news. But the old seed opens those too, and could take one over. So `Hello` signs the caller's term, and other terms are guests.
- The successor itself calls servers under old keys. It names a term that no keeper can have, so that such a session is never worth anything.
- Moves are signed by servers, with numbers that only rise. A thief's would have stood for ever, so they go with the key, and the first roster has the addresses.
- Neighbours remember a server's signed progress. A forged one makes it forget its disk.
- A thief can revoke everyone, so the successor cannot rely on any pass. Its requests carry the succession.
- Undoing a thief's roster whole would merge groups that have split, and void certificates that views contain. The first roster keeps those.

## Members

Their own key follows from the secret that they already make on joining. So all their devices, and recovery codes on paper, have it with no change. The question was how a server learns which own key is whose.
These sizes are worked out for 40,000 members and 900 servers; only the chosen design was built.

| Option | Cost | Verdict |
|---|---|---|
| In the roster | 2.6 MB on every device | Over the limit of a message |
| Each server notes the keys that it sees | The successor would fetch up to 7 GB | No |
| A batch of new passes | 3.8 MB, and each device must fetch and store one before its next save | Fails for read-only folders, and needs a second kind of session |
| The list of aliases, whose key also follows from the secret | None, and it would cover dormant members | Nothing tells it from any other file of theirs, or from a thief's |
| **Enrol with one council; then a list of hashes on every server** | 193 MB gathered once (measured), and 640 kB to each server | Chosen. Devices keep nothing |

The price is that a member who uses no device between the naming of the trustees and the succession needs a code from the new keeper. No design avoids that, since until then the seed's holder knows all that the servers can check.

A second succession must not look at the first term's enrolments again, since a thief's are still among them and would now be "before the theft". The model has that rule.

Old passes have to stay valid in deeds. That would have let a former keeper who is a member fill anyone's quota, so a server now takes such a deed only from its owner. The first version checked only the header that was written, and missed
that a write can bring its base's header too.

Someone with both the old seed and a file's write cap can still sign as any member whom that seed invited. A reader has no list of own keys, and cannot date a version. It can tell which keys are exposed, though:
all but those that have the present keeper's badge and no device key. Showing those authors as unknown would take every name from every history on the day of a succession, so they are shown as "Ana (unverified)", and left out of `authors`.
The cost is that their honest versions are marked too, and so are those of a newer member who has been rekeyed. Signing with own keys would end that, but changes the header.
The first cure missed combined appends: an honest combiner vouched for an offer under an exposed key, and history showed the bare name. Combiner and reader now share the rule (`credits.py`).

Guests and strangers share one allowance of sessions, and the successor calls as one of them. Whoever filled it kept the successor out, so the oldest now makes way.

## Measured

On a shared machine with a load of 60 to 100 on 32 cores, so only the differences mean anything.

`python bench/succession.py --old OLD/bin/tenfold`: 12 servers founded by 0.5.0, four members, 100 appends a second in an open loop. No save failed, and each took effect once.

| Median, p99 and longest wait, in ms | Before | Succession and 70 s of renewal | After |
|---|---|---|---|
| Run 1 | 34, 152, 176 | 35, 223, 364 | 44, 112, 131 |
| Run 2 | 25, 237, 275 | 24, 163, 343 | 28, 354, 383 |
| Run 3 | 27, 57, 70 | 28, 199, 474 | 20, 128, 185 |
| 24 servers, 90 s of renewal | 20, 44, 79 | 24, 90, 579 | 24, 55, 71 |

The longest waits are probably the saves that met a server of the other term, and had to swap rosters and try again.

With 900 servers and 40,000 members, in one process and with no network: judging 840,000 enrolments takes 5.3 s and 615 MB, and signing the first roster 3.8 s. No group's council changes.
Own keys add 30 kB to the roster, and a succession 37 kB more. A succession has not been run on a live grid of that size.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Terms, approvals and enrolments

| Rule | Where |
|---|---|
| Each keeper has a *term*, and signs only that term's serials. A machine takes a later term's roster if the trustees that it knows have signed a succession that leads there. Every roster carries them all | `protocol/membership/keepers.py` |
| Every roster carries an *approval*, which lists the servers and the number of groups, and hashes the past of their keys. Under one approval at most three servers change, and no change is undone | `protocol/membership/approvals.py` |
| Ids never change, so no share moves. A server's former key signs only for earlier [generations](../docs/design.md#generations), and all groups renew | `protocol/membership/takeover.py` |
| A device sends `Enrol` to the council in which its member's id falls. New councillors copy it, and `server leave` waits for that. The successor believes what four of them had before the theft, and gives every server the list, at 32 bytes a member | `protocol/membership/enrolment.py` |
| Sessions are sealed to the server's own key, and `Hello` names the caller's term. A caller of another term is a *guest*, who may only swap rosters | `net/hello.py` |
| A former keeper's pass stays valid in a file's deed, but only its owner can bring such a deed to a file | `server/serving/shares.py` |

A member who is invited anew has two ids, and the roster lists both. So `revoke`, `rekey` and `quota` reach the member from any copy of the keeper's folder.

`python -m model.keepers`, `model.approvals` and `model.enrolments` check the rules, and the [threat model](../docs/threat-model.md#a-former-keeper) says what a succession cannot do.

### Authors

The former keeper can sign as any member whom it invited. So `tenfold history` names an author only with a proof that it cannot forge, and otherwise says `unknown`.

| Member | Proof |
|---|---|
| Inherited by the new keeper | Their own key signs, and a short path of hashes shows their id, key and name to be in the new keeper's list. A device fetches that list once, at its first use after the succession |
| Invited or rekeyed by the new keeper | That keeper's signature of their name, and their new key |

Versions from before the succession have unknown authors, and so may a device's first save after it. Where the succession was made with release 0.7.0, inherited members need `rekey` to be named again.

## Each attack, as of 0.8.0

A former keeper is whoever has a key that a succession has replaced, and so the key of every invitation that was made with it.

| Attack | Why it fails | What remains |
|---|---|---|
| Sign rosters, with any serial | Its serials end below its successor's | A machine that has heard from no honest server since the succession still believes it, until it does |
| Name other trustees, or drop them | A machine keeps those that it knows, and a code names them | A machine or a code from before the trustees were named believes the first that it is shown, for good. It has to be set up again |
| Forge or replay a succession | It needs three of the latest trustees, and a higher term | Three replaced trustees can lead away a machine that has not heard of their replacement |
| Pass for a server | Sessions, addresses and certificates go by the server's own key | Until a group has renewed, a member or a server can bring it forged certificates |
| Pass for a member, or invent one | Only own keys count that four servers had before the theft, by their own clocks | Those from before the time that was given. `coop list` shows them, and `take-over` names members with two keys |
| Charge files to others | A server takes a former keeper's deed only from its owner, or in repair | With the help of one of the file's holders it can |
| Undo the succession's roster in advance | Revocations, addresses, quotas and admissions since the theft are undone | Files and groups that it destroyed meanwhile stay lost, groups that it split stay split, servers that it told to leave go on leaving, and those that it put on a council may still sign there |
| Name another member as a version's author | It needs that file's write cap, and a member's connection | With both it can save a version, whose author shows as `unknown`. So do the versions from before the succession |

## Details that the manual leaves out

After a succession, rosters' numbers jump to the next multiple of 1,048,576.
