# A second reading against the threat model

A model that had written none of the code read what is new since 0.1.0 and takes a peer's input or touches a key. It looked for
wrong answers and lost data from three liars, a member without the write cap or a revoked device; for unbounded memory, disk or CPU
from one peer; for leaked keys or plaintext; and for reused salts. It was a reading with a script for each suspicion, not a proof.

## Found and fixed

| Fault | Cause | Shown by | Now |
|---|---|---|---|
| A hushed directory was read old | `Hushed` gave the highest version *held*. A joiner has only the header, so it made a seventh beside three laggards and three liars | `simulation/test_hush.py` | It gives the highest version known |
| One liar had repair spread a deletion that nobody kept | With three holders away there are never seven denials, and repair took "not disproved" for "due". 0.1.0 had the same rule | `simulation/test_meddling_servers.py`, with 3 and 5 away | A version that nobody calls saved, and only two servers offer, waits on four denials |
| The mount sealed a new file under an unrelated file's key | Any temporary name and one equal chunk, even of zeros, made a file the "next version" of a sibling, also of somebody else's | Reading; the mount's tests now have it | Only by name, and only for the member's own file |
| One member filled a server's memory with unread replies | The 32 MiB limit was for each connection, and a member may have 4,096. With 32, the server grew to 1,035 MiB | `cluster/test_floods.py` | About 128 MiB for the server; whoever has the most is cut off |
| A server filled its caller's memory with acknowledgements | It sent bulk pieces of one byte and read nothing. A caller never stops reading: 18 MB in left 53 MiB queued | A script; `net/test_frames.py` has the rule | A piece has 1 KiB or more, unless it is the last |
| One quota could outgrow a server's memory, and keep it from starting | Headers now stay in memory. 15 GB pays for 2.6 million empty files, at 0.9 to 5 kB each | Arithmetic; `operations/test_quotas.py` has the limit | New files and growth stop at a quarter of the machine's memory |
| A liar's refusals could stall its caller | Each could list 65,536 missing spans, which repair and `check` add up and sort again. An honest one lists 256 | Reading; `cluster/test_fuzzing.py` has the bound | 256 on the wire |

The first two are one mistake: a rule that counts denials must count what a server *knows*, and must say what happens when seven
cannot be had. Most of the rest are limits that were set for one connection or one file, and not for their sum.

## Left, and in the threat model

| Limit | Why it stays |
|---|---|
| With three holders away, a liar's refused deletion can still take effect if servers restart | A joiner must adopt what fewer than seven deny, or three liars could hide a save |
| A joiner with fewer than seven honest sources keeps a liar's invented files | The same. Checking deeds would not close it, since claims and notices have none |
| A snapshot of a running device brings back a used standing claim | The seal sees copies, backups and restarts, but nothing on the device survives a snapshot. Servers must take the higher of two versions under one number. Since narrowed: a small write after a pause asks not to displace its own number, and a device that is shown a version of its session that it did not sign gives the session up |
| `book.tmp` is sealed with the key of `book` | Otherwise a large rewrite by rename is sent twice |
| A device forgets what it has seen of a deleted file | Otherwise its folder grows with every deletion. The holders keep the file deleted |
| The memory limit is the machine's, not a container's; repair of saved files ignores it | Refusing repair would cost shares |

The digests with which holders compare their files have 128 bits. A collision costs about 2⁶⁴ hashes, needs the attacker's own file
in the same cell and the victim's next version known ahead, and hides that version from one comparison. It was left.

## Read, with nothing found

- `protocol/wire/`: every list and number that a server acts on has a bound, or is bounded by the frame.
- `protocol/file/`: accepting, seven denials, witnesses, the steps of a save, marks, summaries.
- `server/serving/`: empty copies of a saved base, `CopyPart`, the fallback claim, claims made ahead, pins, uploads, relays.
  A relay's connection has a server's pass, but none of the member's frames is ever taken as a request on it.
- `server/compare/` and adoption: a list or state stands for others only if it hashes to what they announced.
- `net/`: the certificate is compared before anything is sent, also inside a tunnel. A repeated request's refusal is not believed.
- `client/cache/`, scratch files, the spool and `replace`: every stored or sent chunk has a fresh salt from the system.
  What is sealed under a server's salts, to compare it, never leaves the process.
- Device keys, rekeying, old-disk notes, quotas, usage, deletions, directory entries and hidden rows.
- Repair's choice of versions, supply, filling, proofs of possession, and freeing of surplus copies.

## Not read

The store's own formats and the migration; the C code; certificates, endorsing, succession and placement; repair's pacing
and scrubbing; the mount apart from borrowing; WebDAV apart from its gate; fsspec; the commands apart from joining; the status page;
the Windows code.

# A third reading, of what is new since 0.2.0

Again the reader had written none of it. Each suspicion became a test, which was seen to fail before its fix.

## Found and fixed

| Fault | Cause | Shown by | Now |
|---|---|---|---|
| Whoever could write a synced directory got the member's secret, if the device's folder lay inside a subdirectory of it | That folder was left out by its place. A rename on the grid, or a conflict, moved it, and it was then sent | `sync/test_once.py` | A directory that holds it is never moved, and the status says so |
| `unshare` of a tree succeeded and left a file under a key that the old caps knew | It took any `next_cap` in an entry for its own fresh key. An interrupted `unshare` of one file leaves one, and any writer can put one there | `members/test_cap_races.py`, `members/test_sharing.py` | That copy is finished, and then moved again |
| `unshare` succeeded and the old write cap still worked | Its holder saved over the closed file before the entry was rewritten, and the rewrite asked the file again | `members/test_cap_races.py` | Whoever has closed the file rewrites the entry without asking |
| The same | Its holder had closed the file first. It passed for deleted and was skipped, though a closed file can come back | `members/test_sharing.py` | Only a deletion is skipped. This gives an error |
| A write cap could keep its file from ever becoming a pointer | Unknown sections are carried on, and 2 KiB of them left no room | `members/test_sharing.py` | A pointer has no other section |
| After a refused edit, no holder knew that the last small save was saved | A waiting notice was dropped when a later header arrived, before that write was accepted | `operations/test_quotas.py` | It is dropped once the state says as much |
| A synced folder wrote a file outside itself | A late write to a replaced file came back through a symlink that had taken its directory's name | `sync/test_races.py` | It comes back at the top of the folder |
| One server could have another hold thousands of sockets and send datagrams to any host | `Reach` gained an address and UDP, and had no limit of its own | `cluster/test_fair_limits.py`, with 40 at once | 64 at once, and half of that for one caller |

Three of these are one mistake. `unshare` is used against someone who still has the write cap, yet it believed what it read from
the file and from the directory, both of which that person writes. Its tests had crashes and races, but no opponent.

An unfinished `next_cap` could simply have been thrown away. That was not done, because another session may be about to close the
file in favour of that copy, and the content would be lost.

## Left, and in the threat model

These come from reading alone.

| Limit | Why it stays |
|---|---|
| A write cap can make its file or pointer lead to another file, whose cap the writer has | It gains no key by that, and could replace the content anyway |
| A write cap can make `unshare` fail with an error | It can also ruin the file. Copying and removing still works |
| A directory's writer can turn an entry into a link, which `unshare` leaves alone | Nothing tells it from a link that the owner made |
| A directory's writer can change `.tenfoldignore`, or rename what a pattern names, and so get files that were left out | The list is shared so that all devices agree |

Two more are within what a writer may do already. A write cap can use up its owner's 1 MiB for directories, by setting that
section. A directory's writer can make its change log huge, and devices read all of it when they announce a change.

## Read, with nothing found

- Pointers: every mask depends on the successor's index, and the write mask on the old secret. No cap yields a stronger one, and
  nobody can lead a writer to a file without having its write cap. A directory's readers get only the pointer key.
- Sections are bounded and canonical. Quotas go by chunks, so a size that disagrees with them gains nothing.
- Extents: depth, lengths and chunk numbers are checked on the way down. Checksums are only clues, and a salt still has 17 bytes
  that depend on the plaintext or on chance.
- Twins, for what a peer's input can do to them. The rule itself was left to its model.
- The rows of deleted files on disk, roster descent and merging, features, and the new fields of `status`.
- Address changes need four servers that get through. A peer's cap on bandwidth has a floor, and its wait a ceiling.
- The synced folder's steps: none runs beside a step on a directory above it, so no symlink can take a directory's place under one.

## Not read

The transport as it first landed, which had a reading of its own; placing and matching of chunks in detail; the store's parity and
trees in C; succession; the mount's, WebDAV's and fsspec's changes.

# Smaller leaks and powers, as of 0.8.0

[The threat model](../docs/threat-model.md) has the main ones.

## What else a server or the network sees

Each header has the writer's clock, its write session, and random tags of recent versions. It shows the length of its author's name in steps of 16 bytes.
A server cannot see whether a file without history is a directory, though its size and use may suggest it, and passing a full quota shows it.

A server sees that a file has a table of extents, and how many entries its root has.
From each version's size and changed chunks it learns about where bytes were inserted or removed, how many, and that the others were
kept. The table is sealed, but by watching saves and reads a server can work out the order of the chunks, and so that a block was
moved. Chunks all have one length, so their edges give no fingerprint of the text. Their checksums are keyed by the read key and masked
afresh in each salt, so they show neither equal chunks nor whether a file has some known content.

Removed text is overwritten or becomes a hole in the same version. Unless it is kept as history, honest holders free the old version within seconds once seven are up, even if the notice is lost.
Only after a save that never returned can that wait for the next save: if a rival has claimed since, and so many slots have changed hands that fewer than seven can show their acknowledgement.

A holder that passes on offers of appends sees who sent each, and its length. It can delay them, and choose their order within one version. It cannot read, alter, repeat or confirm one.
A holder of the write cap can give a false receipt, as it could overwrite the append.

A directory's header shows that someone has synced it or removed something from it, and whether a shared one is in a trash. A synced folder asks about its files in turn, and a device writes the change log just after a save, which is how servers can tell what is in one folder.

The packets of one session can be linked even after its device has changed its address. The size of a shortened write shows whether it follows another to the same file, and about how near it. One at a file's end shows how full its last chunk is, to 96 bytes.

## What else each party can do

| Who | Can |
|---|---|
| An introducer | Name a false caller. That address is sent at most twice what the introducer sent. Two lying introducers can make their closed server seem away until it next tries them |
| Whoever has recorded a session | Say that the server has lost it, or replay a packet from another address. A replayed claim can hold up other writers for one turn |
| A stranger | Send false openings, each of which costs a server about 50 µs, and more if it must check a signature. A cookie proves an IP address, not a port. All strangers and guests together have 512 streams and 18 MiB, and the oldest of their sessions makes way |
| A member | Have a holder pass on nine shares of each part that it admits. Take half of a server's connections and requests, of which a sixteenth is kept for those who have few. When streams or memory run out, whoever has the most makes way |
| A holder | List files that do not exist. A server that joins keeps their headers if fewer than seven deny them |
| With a verify cap | List the file's earlier versions, and fetch them encrypted |

A refusal is not final, since a liar may keep the write and a replay may find room later. A device that cannot save above that write, as when it has been revoked, reports an unknown outcome. A new file whose cap nobody got is simply refused, and a replay of that costs only quota.

A move that fails shows its destination nothing, unless the verdict had reached a server, or to those who can also read the source.

## Small files on a device

`.tenfold-sync` has short hashes of some lines of each left-out file. By changing `.tenfoldignore` or renaming a directory, a colleague gets nothing under a name that a line named when this device last had it.
The device's own folder has the names of what is left out, and hashes of what was lately sent to the trash, with no protection. A `*.ticket` has mode 600, and says which hidden row is an unfinished upload's, with a keyed hash of its content. It holds no key and no name.
