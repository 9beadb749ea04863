# A thief with the keeper's key cannot destroy files

## The problem

The keeper's key alone signed rosters. A thief could admit servers, retire the honest ones, wait for the hand-over and
wipe the disks. Trustees could replace the key, but only afterwards. [An earlier entry](bugs/councils-quotas-and-floods.md)
showed that no server can tell this from an honest keeper's work, unless trustees sign. A thief could also show one
server a roster that splits groups, and that server then refused the successor's roster for good.

Reading the code for this showed a shorter way, which needs no roster at all. Servers signed with the keys of their
invitations until the first succession, and those follow from the keeper's key. So the thief *was* every server: enough
to sign any certificate, or to tell all to leave. Counting changes to the roster would have protected nothing.

## Options

| Option | Verdict |
|---|---|
| Trustees sign every roster | Safe, but shutting out a stolen laptop would wait for three people |
| A limit for each roster | Beaten by many small rosters |
| A limit for each day | Serials and clocks are the thief's to choose, and a patient thief wins |
| At most three new servers in each group's council | It would let a large grid grow by about a seventh between approvals. But the thief chooses spots, capacities and the groups that a server gains. Three servers take slots, are moved off the council while they still hold them, and three more follow. Closing that means freezing all placement. Each machine would also rank every council for each roster. Argued, not built |
| **At most three changed servers in the whole grid since the last approval** | Chosen. It stays within the three faulty holders that everything else is proved against, wherever the thief steers them |

The price is that a large grid asks its trustees for nearly every batch of volunteers. Tables make that one request.

For the servers' keys, random invitations would have stopped the derivation too. But keepers leave `invitations/` beside
the key, so a thief of the folder would have them. Own keys already existed for successions, and now come into force
when the trustees are named. The groups renew once, and a program that saved throughout saw no failure.

## Wrong first guesses

- **Comparing a roster with its approval is enough.** It is not: the thief rekeys three servers, puts them back, and takes
  three others. So a machine also compares with its own last roster, and nothing may be undone. Without that rule the
  model's thief wins.
- **Keys are enough in the list.** The thief can also move the serial from which a key counts, or at which a retired one
  ends, and the derivable keys then sign again. Listing those serials would void a request whenever another roster is
  signed while the trustees think. They are held still by the rule against undoing instead.
- **Only a server's pass can pass for a server.** A *member's* pass for a server's id was let in on the invitation's key,
  and handlers compare ids, not roles. Such a pass is now refused.
- **Sign the roster, and publish once it is approved.** An urgent revocation would be stuck behind it. So the command is
  refused, and is run again with the approval in the folder.

## Checks

`model/approvals.py` offers a server 60 rosters of random, dishonest edits for each seed, and judges the harm without the
rules' own bookkeeping. It finds none, and finds some with a limit of four, with two trustees, or with undoing allowed.
`tests/keepers/test_approvals.py` replaces nine holders one by one in the simulator, with and without the trustees, and
runs the commands on real processes.

What remains is in the [manual](../docs/threat-model.md#a-thief-of-the-keepers-key).

## Each attack, as of 0.8.0

With trustees, this holds until they replace the key.

| Attack | Why it fails | What remains |
|---|---|---|
| Replace the holders, at once or in small steps | Without the trustees only three servers can be admitted, retired or rekeyed, and none of that can be undone and repeated | Those three use up the three faulty holders that a file outlasts. The thief can also steer files to volunteers who are in league with them |
| Pass for a server, whose invitation follows from the key | The server's own key is in force, and all groups have renewed since | A server that `tenfold status` says lacks it, and the few minutes of that renewal. And whoever has recorded a session that was sealed to an invitation's key can replay its caller |
| Split the groups, switch a feature off, name other founders, revive an ended key, or let four servers sign for a group | Machines refuse that roster, even with an approval that the trustees gave for another | |
| Lower quotas, or change the sizes of disks, so that earlier versions give way | Servers keep the former room for 31 days, which is longer than a version lasts. A huge disk does not inflate their estimate of a member's history | The thief can invite members and really fill the disks. Then only held versions stay |
| Revoke members, lower quotas, or list wrong addresses | It does not fail | The grid is unusable until the succession |
