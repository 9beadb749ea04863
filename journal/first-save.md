# One round trip for a session's first save

## The problem

Members edit in short sittings, so one save in five is a session's first. Release 1 claimed for each of those, and again after 90 s
of rest. In the field a claim costs as much as the write: ten syncs and the seventh holder's round trip. It also forgot all chunks
when a file left its 64 most recent.

## Option 1: skip the claim, as in Fast Paxos (modelled, not built)

Send the version on the cached base, and let a holder acknowledge only the first child of that base. 7 + 7 + 7 > 20 makes it
safe among honest servers. `python -m model.fast_path` counts what a third session can hear after two race and both die:

| Acknowledgements needed | 0 liars, 3 silent | 1 liar, 2 silent | 2 liars, 1 silent | 3 liars |
|---|---|---|---|---|
| 7 | safe | 4 to 4 fits either | 4 to 4 | 4 to 4 |
| 8 | safe | safe | safe | 5 to 5 |
| 9 | safe | safe | safe | safe |

With seven, the third session must either guess, and may drop a confirmed edit, or wait for ever. Nine is safe, but the ninth holder is
the 250 ms one or is away for one file in four, and then it is two rounds after all. Repair would also have had to stop spreading the
tie-break's winner, since it destroys the count. Rejected.

## Option 2: keep the claim (chosen)

Classic Paxos never said that a promise expires. The 90 s were there for another reason: a header remembers sessions by their
last *number*, and drops those over two minutes old. A write under a day-old number would be forgotten at once, so with three
holders silent its writer could not learn the outcome.

- First try: use an old claim only on files with few writers and while eight holders respond. The existing test for exactly that case
  failed, as it should have.
- Second try: use the header's clock as the age. It is not unique within a session, and directories now set it back on purpose.
- Kept: such a version lists its own session with a fresh *mark*. The format already allowed it, and it costs 16 bytes.

To outlive its process, a claim has to be taken exactly once. A copied device folder would otherwise sign two versions under one number.
A sync at each taking is portable, but a restored disk image defeats it. The boot id, with the inode and times of a file that each
taking changes, defeats copies, backups and power cuts without a sync. It exists only on Linux, so elsewhere claims end with the process.

One surprise: with a stored claim, a command wrote before it knew that only four servers were up, and exit 3 became exit 5. A write under a
standing claim now waits for seven connections, which it could not have finished without.

## Claiming while reading

That leaves a device that has read a file and never written it. Claiming at every read would double the syncs, and take the claim from the
file's real writer. So holders grant such a claim only on a file at rest, and a device asks only while at least half of its reads
through write caps are followed by an edit. In the mixed load that is about one in nine, so devices there stop at once, and those
first saves take two rounds. A program that reads and then writes, and the mount, get one.

## The cache

Release 1 kept chunks by position for one version, and copied what still held to the next: `twin`, `inherit`, `changes` and a
`Lookahead` of 88 lines. Keeping nodes and chunks under their own hashes needs none of that. A lookup walks down from the signed root, so it is
right for any version, including another device's.

The cache can hide rot: `put` compared with it, and so confirmed a file whose kept chunk the servers had lost. It now asks three servers to
vouch for the kept chunks beside the write, and sends everything if they cannot. `revive` empties the cache first.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### The standing claim

A *write session* is one device's run of saves to one file. Seven grants or acknowledgements also promise it the next 16 numbers. That
*standing claim* lasts until another write session claims a higher number, so a device that edits a file alone claims only once.
It claims again if it has not seen the file for 90 s, since the file may by then have forgotten too much to show [what became of an attempt](../docs/design.md#exactly-once).
After a pause of a tenth of a second, its write carries a new claim as well, which a holder grants only if a rival has come first.
If the write fails, the others are then asked for it.

`File.expect_edit()` claims ahead of an edit, as do the mount and fsspec when a file is opened for editing, a synced folder during its checks, and commands while they look the path up. Holders refuse such a claim while another write session seems to be at work.

After an edit in place, a device fetches the three chunks on either side, since the next edit is usually there. It stops while a
program jumps about in the file.

A standing claim outlives its process, in the device folder. Another process there takes it over after a pause, with the cached chunks.

On Linux, a process that would need a claim first offers its edit to the device's other processes, if it is a write, append or replacement of up to 64 KiB with no condition. One that has run for a second, and has the claim, saves it with its own (`client/cache/siblings.py`).
Before each attempt it asks whether the edit is still wanted, so the next save settles it as usual. If it is killed in mid-save, the outcome is unknown.

A claim's number is the device's clock in microseconds, moved up to the highest signed number that it has seen, plus a lead of one
round trip, which doubles from its third loss on. A new file needs no claim. A wrong clock costs a round trip, and cannot carry a number past the middle of its
[era](../docs/design.md#when-too-much-is-lost).

### Round trips

| The device has | Round trips |
|---|---|
| A standing claim, and the chunk in its cache | Two: the write and the notice |
| A standing claim, but not the chunk | Three, since a fetch comes first |
| No standing claim, or no chunk while another device has been saving lately | Three, since a claim comes first and brings the chunk |
| A standing claim that turns out to be overtaken | Three, since the failed write serves as a new claim |
| A claim that is overtaken between the write and the notice | Five. To make this rare, holders keep a rival's claim waiting up to 300 ms for the notice |

### Turns

Between devices, each holder keeps rival claims in a queue, with the lowest number first. It grants the next one when the current writer has written, withdrawn or disconnected, or has brought no new version in the time that it asked for, which is at most a minute.
The queue only delays claims, so safety does not depend on it.
