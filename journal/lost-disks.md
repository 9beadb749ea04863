# Telling an interrupted write from a lost save, and going on when nobody can

## Doubts that are inherited

One simulated schedule in 50,000 left a file unreadable for good (seed 3008203 on b97878a). An unsaved version was on two
servers, and after a power cut all the others doubted it. Each doubter asked the ten holders of its own arrival for seven
denials. A holder that had merely inherited the doubt could not deny it, and an emptied disk counted only in the very
tenure in which it was emptied. Three earlier patches had each added one more special case.

| Option | Why not |
|---|---|
| Ask everyone who has ever sat on the council, and keep no records | On a grid that has grown, that is very many servers, and a few are always away |
| Copy the first doubter's jury along with the doubt | A version on its way can still be saved later, by other holders. One liar's false jury would block everyone |
| Let each heir name only its predecessor | One forgetful stand-in that has held two slots hides two acknowledgements |
| **Let each heir name all ten holders of its arrival, and follow them back** | Chosen. An heir counts as a denial once that jury is clear |

The others were rejected by argument. The rule is one recursion, from the present holders, and `protocol/refutation.py`
opens with the proof. A server records only that it never had the share, whether its disk was empty, and a jury for each
tenure that it began in doubt.

`python -m model "inherited doubts"` visits 3,951,909 states of four slots on six servers, with three joins and two
losses of one disk. No save is refuted, and a version on one server always is. Leaving out any of its four rules breaks
one of the two within five steps. `tests/simulation/tangle.py` makes the faults dense in the product: the old rule failed
2 of its first 300 seeds, and the new one none of 1,500.

Two cases cannot be decided by any rule.

- **Three holders are away after a power cut.** One share, three absent holders and three old disks make seven, so the
  version may be saved. The file waits for them, for their revocation, or for `revive`.
- **Three miss a save, no notice is sent, and five forget it on old disks.** Every disk is then exactly as it would be
  had the write been interrupted after two servers, so whatever answers "unavailable" here does so after every such
  write. Only forgetting that shows can be acted on: a jury with more than three emptied disks is now never clear, which
  turns four emptied disks and an old one from the old version into "unavailable".

## Seven lost disks

Nobody could catch up from the three that were left, so the group took no save and no new file ever again. On ten
servers that is the whole grid. Reading the old files is out of the question, since the three may have missed any save.

| Option | Why not |
|---|---|
| The cooperative declares the loss, and all files are read again | Old versions return without their writers knowing, and their readers cannot tell |
| Mark each file that the three know as unproven | The mark needs a place in every state, digest and report, and a rule against liars who spread it |
| **Number the group's eras, and give each its own sequence numbers** | Chosen. Servers keep nothing for each file, and a revived version outranks every lost one, also on devices that saw those |

The era is ten bits of a tenure's number, so the existing warrants protect it. It begins only when a member needs it.
Seven disks that merely failed to mount would otherwise cost every file of the group a `revive`.

Revoked holders now count as empty disks when a server joins. They cannot count so in a poll: four replaced holders
whose old councillors have since been revoked would pass for current. A group that has lost most of its council
therefore needs some of those keys to run again.

## Keys that were revoked too soon

The handbook said to revoke servers that are gone for good, and a revoked key could never run again. In the simulator that
stopped a group for ever in each of these cases: four of ten gone and a power cut, seven of ten, eight of 14, and all ten holders
of a group on 24 servers, where no holder is left to invite anyone.

| Option | Why not |
|---|---|
| A poll may do without revoked councillors if all the others answer | With four of ten revoked it outvotes two old disks, not three |
| `retire --gone` refuses to take too many | It runs offline, and cannot know which councils have handed over |
| Councillors invite themselves when every holder is revoked | It cures only the last case |
| **`coop recall` lets the key connect again, still retired** | Chosen. Every rule already treats a revoked key as an emptied disk |

The others were rejected by argument. The first try let seven recalled founders take their group for new: the three survivors
still turned them away, so their poll heard only each other. A retired server now never founds a group.
`tests/simulation/test_lost_councils.py` has the cases.

## Rot beyond repair

With one chunk rotten on eight servers, `revive CAP FILE` read only the first byte, or found the shares listed, and left the
file alone. `put` failed while it fetched salts.

| Option | Why not |
|---|---|
| Overwrite whenever the read fails | A file whose third share is on a server that is away would be lost |
| Count servers that call a whole reply damaged | Eight that are rotten in different chunks of one megabyte look the same, and repair mends those |
| Start the file from nothing, as after a new era | Other sessions could no longer find their edits in the header |
| **Narrow the refusals down to one chunk, count silent servers as sound, and save a descendant** | Chosen |

The others were rejected by argument. The descendant is sent without a base, because emptied holders can never fetch a rotten one.
`put` risks nothing by sending more, so one refusal for damage in a failed fetch is enough for it. It used to compare against share 0
alone, and so could confirm a file with a chunk that was sound there and lost elsewhere. It now asks three, which triples a
replacement's disk reads. In two runs each at 512 MiB the servers' CPU rose from 1.4 to 3.1 s, and the speed did not fall (548 and
633 MB/s before, 648 and 693 after). A holder that has just been paused is now more often among those asked, and costs 3 s.

A second reader found two ways in which `revive` replaced a file that it should have left alone. One liar could call all ten shares
damaged, so only a share's own holder now counts (`3d4c98a`). And a read that failed meanwhile could hide the current version from
the claim, which then began the file anew (`fb36703`).

## What I had wrong

- **"Excuse at most three lost disks."** Four emptied disks and an old one still came to seven. More than three must
  void the excuse altogether.
- **"Any joiner may begin the next era."** One that arrived just after another's bid asked for era 2, was held up, and
  published that after a file had been made in era 1. It happened in one of 450 random reopenings, and cost that file a
  `revive`. Such a joiner now gives the others five seconds first. That makes it rarer, not impossible.
- **"The existing warrants protect the era."** An endorser with an old view used to be harmless, because the low numbers that
  it signed outranked nothing. Eras and generations outrank everything. A second reading found three ways for one server to
  use that (`tests/simulation/test_false_eras.py`). Endorsers whose ten holders were all long revoked found the group bereft
  without hearing anyone. Founders that had yet to begin looked like empty disks. And a holder of a new generation could be
  signed for in the old era, which brought old versions back. Endorsers now poll first, and publish every holder's bid.
- **"`revive -r` reaches everything."** It walks names, and a mount's lease has none, so a revived database could never be
  locked again. The mount now revives the lease itself.
- **"A new key has no old version."** Its own first attempt can be one, sent just before the era began. While 17 real servers
  reopened their groups, 11 of 129 new files failed for that. With the fix, none of 170 did.

## Directories after lost disks, as of 0.6.0

`revive -r`, `check -r` and `repair -r` find all that a tree depends on by one walk (`belongings.py`): trashes, hidden rows, registers, pointers, copies, conflicts, leases and change logs.
A trash or one of the member's lists is begun empty if fewer than three shares are left. A change log is always begun empty, and a lease with an unknown holder.
After lost disks, empty files, registers and the files of verdicts are made before anything names them, so a command that dies leaves none that seems lost. A device goes by the groups that it has heard from, which include the directory's.
An older new entry's file of which there is no trace is made empty. A register of which there is none stands for other names, until the file is next linked. A removal then keeps the file, and says so.
A row whose verdict may be on the lost disks counts as a link to the moved file, and becomes one when it is next changed.
A revived directory may lack its last changes, so its rows may be wrong about what they own. An expected file that exists is given its name.
Then the member's trees are read, and a file that two rows own is counted under both, as a hard link.
The other row may be out of the member's reach. Servers remember a move's [verdict](../docs/design.md#moving) and a hard link's register, and their keys follow from the old entry, so an entry that has one becomes a link.
For an entry with the token 0, the register must not have been deleted before the directory's names last changed: release 0.4.0 gives that token to a name that it moves back.
A move by that release leaves no trace.

Servers that have lost their disks cannot tell a trash that was on them from one that was never made. So a directory's header says that it has a trash, from
the save that drops its first filed row. While that trash is missing, `trash list`, `trash restore` and `unshare` are
unavailable, and removed names stay held. They are filed once the disks are back, or `revive -r` has begun an empty trash. Releases before 0.5.0 did not set the mark.

A directory of which there is no trace has the only keys of what is under it. So for a tree that has one, `trash list`, `trash empty`, `unshare` and `rm -r --final` are unavailable,
though `rm -r` works. If the disks will not return, `tenfold revive PATH /dev/null` begins it empty, and `revive -r` does so with one that has been removed.
A final removal that meets such a directory, or a missing trash, only after taking the name exits with 5. Its rows stay, and are freed once the disks are back. Only a directory whose row says `never_named` is deleted unread.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Doubts

A device dies while its write has reached only A and B. Two shares cannot be read, so readers must go back to the version
before. They do so once seven witnesses deny the new one: fewer could be three liars and three holders that missed a real save.

A joining server has to apply the same rule, or its denial would be worth nothing. It adopts the header of every version that
fewer than seven holders deny. A version that it knows of and has no share of is a *doubt*. So is one that repair has seen on four holders and has yet to fetch. The server keeps asking the ten holders
whether they ever had it, and drops the doubt when

- seven never had it; or
- four never had it, and so many others have lost their disks that fewer than three shares can be left.

A revoked server has lost its disk, and so has one that does not answer about a doubt that is a week old.

Suppose that H, I and J are away, and K, L and M have replaced them. C to G are only five denials, and K cannot speak for H,
which may have acknowledged the version. So K remembers who the ten holders were when it took over, and those are asked too.
When H and I return and say "never", that makes seven, and everyone drops the doubt. Until then the file is unavailable, and
`tenfold revive` ends the wait. A stand-in in debt remembers the same for every file that it has yet to adopt. Each server keeps
its last 31 takeovers apart and merges the older ones, so slots may change hands any number of times. `protocol/membership/refutation.py` has the rule.

### Eras

If seven of a group's holders are emptied, found old or revoked, the three that remain may have missed any save. All the
group's files are then unavailable. Its holders go on serving their other groups, and every status report and `doctor` say
what has happened. Putting one of the disks back is enough to end it.

No new file can be made there either, until a person declares the disks lost: a volunteer with `tenfold server declare-lost`, or a member by reviving a file of the group.
The group then begins a new *era*, as soon as every holder answers or is revoked. That lets a reader tell new files from those whose last save may be lost. Each
era has its own 2⁵³ sequence numbers, and a group has at most 1,024 eras. Every witness says since which era it knows all that
its slot has acknowledged, and a device accepts only versions that its witnesses can vouch for (`protocol/membership/eras.py`).

For example, A to G start on empty folders.

| Then | Old files | New files |
|---|---|---|
| Nothing happens | Unavailable | Cannot be made |
| The disks are put back | Work again by themselves | Work |
| Instead, a person declares them lost, which begins era 1 | Unavailable until revived; `status` and `doctor` count them | Work |
| A disk turns up after that | The same, but its shares can be salvaged | Work, if at most three servers go back to such disks at a time |

A holder that had its slot when an era began, and has kept its disk, knows all that the slot acknowledged before. So does a disk for which an earlier release has carried.
If seven such servers are on the council, they are given slots again, and the earlier era is read again. It takes seven, so that liars cannot pass for them.

A file of which no server has any trace is not found. That is no proof that it was never made, so devices delete nothing on the
strength of it, and only `join` and `tenfold revive` begin a new list of aliases there.

### Rot

| Command | Saves the file anew |
|---|---|
| `tenfold revive CAP FILE` | If reading the whole file fails, and one chunk would lack three shares even if every silent server had one (`client/read/rot.py`). A file that is only out of reach is left alone. Without `FILE` it takes an older version, if servers still have all of one |
| `tenfold put FILE CAP` | If servers report damage, and fewer than three have one of the chunks that it compares |

Either then sends the whole file, as an ordinary save that descends from the rotten version.

## A missing trash or directory, as of 0.8.0

Servers that have lost their disks cannot tell a trash or directory that was on them from one that was never made. While one is missing, the commands that need it, such as `trash list` and `unshare`, are unavailable.
If the disks will not return, `tenfold revive -r` begins a trash empty, and `tenfold revive PATH /dev/null` a directory.
A revived directory may lack its last changes, so its names are [counted again](lost-disks.md).
