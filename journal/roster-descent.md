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
