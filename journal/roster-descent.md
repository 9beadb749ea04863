# Rosters that descend from each other

In 0.2.0 a server took any roster with a higher serial that kept the same servers and founders. A keeper who had rekeyed a stolen
laptop, and then worked from an older copy of the folder, signed a second roster 2. `publish` counted servers at serial 2 and
reported success. Roster 3 from that copy was taken, and had no device key in it.

| Option | Cost | Why or why not |
|---|---|---|
| Refuse a roster that drops a revocation or a device key | Nothing | `recall` drops a revocation on purpose, and a second rekey cannot be told from a return to the first |
| Name only the parent's hash | 32 bytes | One who has missed a roster needs every one in between, so every server must keep and serve them all |
| List every ancestor's serial and mark | About 14 bytes a roster: 50 kB a year at ten a day, of a message's 2 MiB | Chosen. One roster is enough to check, and it can have two parents |

These were weighed on paper; only the last was built. Eight bytes are enough for a mark, because only the keeper can sign, and the aim is to catch a mistake.

Two things were not in the first design:

- **Catching up has to merge.** Just taking the servers' roster strands a server that already has the other line, such as one admitted from
  the outdated copy. And if that server's roster is the one carried back, the rekey is dropped after all. So the result
  descends from both, and shuts out whoever either does.
- **A mark cannot be only a hash of the content.** A device key follows from the member and the serial. Rekeying one member from two copies at one serial
  gives the same key and the same bytes, though the second rekey is meant to shut out a device that has that key. With a random mark
  the two rosters differ, and catching up gives the member a third key.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Rosters

A roster that was signed from an outdated copy of the cooperative's folder could let a stolen key back in. So each roster has a
*mark* of 8 bytes, and lists the serial and mark of every roster that it descends from, at about 14 bytes each. A server or device takes
a newer roster only if that lists the one it has, however many it has missed. Rosters from before 0.3.0 list none: a later one
lists the last of them, and for older ones only the servers, founders and rekeyed members are compared. Two lines that have parted are joined by a
roster that lists both (`merging.py`).

A roster also names the *features* that are switched on, and has named *sections* for later fields. A release ignores those that it does not know, and
keeps them when it signs the next roster.

Only changes are sent (`spreading.py`). Each machine keeps up to 64 Zstandard patches that lead to its roster. The receiver rebuilds the signed bytes, checks them as if
they had come whole, and makes its own patch to pass on. If no patch fits, it fetches the whole from one server at a time.

Changed quotas are in a list that only servers and the cooperative hold, and the roster has the root of its hash tree (`quotas.py`). The list travels with the roster, in the same way.
A server that gets a roster without it obeys the roster at once, keeps the quotas that it had, asks its neighbours, and says so in `doctor`. A device is sent
one shelf of the list with its path, which proves its own quota.

### A new council

Servers tell their neighbours of a newer roster at once. If it gives a group another council, a witness publishes the
new council to both, and then drops the old one. Until then every step needs both, and that cannot be undone. So it begins only when a majority of each answers, and those answers are a poll of both.
Unless it shuts out a retired or revoked key, it also waits until a newcomer answers, and the new council can lose as many servers as the old one, or three, and still save. Servers that
are admitted and have never run therefore change nothing. Those that do run take their slots under the old council.

### Addresses

A server that starts on another address than the roster's signs the new one and tells its neighbours. Devices learn it
from any server, and keep it in their folders. A roster that lists yet another address overrides it.

A home line's address can also change while the server runs (`whereabouts.py`). Each answer to a heartbeat says where that came from. When four of the last ten
peers to answer name a new address, the server asks those ten to try it, along with its configured and its present one. It signs the first of configured,
present and new at which four get through, so three liars can neither move it nor hold it back. It never leaves a name that resolves to the new address.
A server that hears from three fellows or fewer, and that none of them reaches, believes most of those.
