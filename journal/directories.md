# Directories

## The problem

A directory has to be an ordinary file, so that servers learn nothing and need no new rule. One change among 100,000
entries should move about a segment, while the usual directory of a dozen entries should cost one chunk and one round
trip. And no save spans two files, although a move or a removal touches two.

## The layout

Three layouts were built over a file that counts chunks. Each was filled to 100,000 entries of 124 bytes under random
names, and the last adds were counted one by one (50,000 of them; 30 for the flat list). The script is in commit
`ef1a37e`, and `ee53c4e` removed it. Means, with the worst add in brackets:

| Layout | Name bytes | Reads in a row | Chunks read | Chunks written | File length |
|---|---|---|---|---|---|
| one sorted list | 20 | 1 | 3,589 | 1,505 (2,834) | 14.7 MB |
| linear hashing | 20 | 1.07 (2) | 2.1 (4) | 1.21 (5) | 53.9 MB |
| **B+ tree** | 20 | 3 (3) | 3 (3) | 1.11 (5) | 21.8 MB |
| one sorted list | 200 | 1 | 8,007 | 4,270 (7,599) | 32.8 MB |
| linear hashing | 200 | 1.16 (2,963) | 2.3 (5,926) | 1.42 (6,356) | 132.6 MB |
| **B+ tree** | 200 | 3 (3) | 3 (3) | 1.23 (5) | 48.2 MB |

The list shifts everything behind a new name, so sending only changed chunks does not save it.

Linear hashing was the real rival. The file's size gives the number of buckets, so a lookup needs one read after the header.
The tree's root comes with the header, so hashing saves one round trip in a cold lookup at 100,000 entries, and none in a small
directory. It lost on its tail: buckets split in a fixed order, so one that overflows early waits for all those before it,
and with long names one add rewrote 6,356 chunks. Overflow chains would cure that, at the price of the single read; they
were not built. Its files were also 2.5 times as long, and quotas charge for length.

The tree has no free list. The last page moves into a freed one, so the file shrinks with the directory, and a listing
is a plain sequential read.

## Names and files in step

A second file in this folder, [names-and-space.md](names-and-space.md), has creating, removing, linking and moving.

Two directories moved into each other at once drop out of the tree together. The first defence was for each move to
mark its source, read the path to its destination, and call off any move that it saw there. On paper that was enough.
Seeded interleavings (`tests/members/test_directory_races.py`) lost files in all three such cases: the rival could
finish between being seen and being called off. Since `48bbb55` the path is read again until it shows no move.

## Modification times

A time kept only in the entry would need a second save for each write, and would still miss writes through the file's
own cap, which rsync and git would then take for no change. So the signed header has the time of the save, and the entry has only
an override, tied to one sequence number. The price is that `ls -l` asks each file's servers: 0.6 to 0.8 s for 1,000 files on loopback.

For a directory the sequence number was the wrong tie. Setting a child's mode saves the parent, and so does dropping a hidden
row half a second after a change, and `rsync -a` then found the time that it had just set undone. Waiting for those saves
before setting a time covered only one session. Now a save that changes no name signs the time of the header before, and
a directory's override is tied to that time.

## Aliases

Aliases in the device folder would be lost with the device, and a cached copy could send a write to the file that an alias used
to name. They are a directory on the grid under a key derived from the member's secret, looked up at each use. That
costs one round trip, and the recovery code never changes when an alias does.

## Round trips

Counted in the simulator, with connections up (`test_round_trips`). A cold lookup of three names first took six, until a
directory's first chunk came with its version. A warm one took three, until the session remembered where each name had
led and asked all three directories at once; an answer counts only if the path still leads through that directory.

A lookup also failed at once if its servers restarted between the header and a page, where a file's read would have
waited. It now runs again on a fresh snapshot.

## Pages and their costs, as of 0.8.0

A hidden row is shorter than its entry and sorts next to it, so removing a name needs no quota. Every page is in the tree exactly once, so a listing may read the file straight through and sort the leaves' entries.
A writer splits a page that overflows, merges or evens out one that is under a quarter full, and moves the last page into any that it frees. The root's format is the directory's because every release reads the root first.

With 100,000 entries a directory has 22 MB. A lookup then reads three pages, and most changes write one. The 4 GiB limit on a file allows about 19 million entries.

An index follows from one secret only, so no mask covers two secrets. An entry's `digest` is masked by its version's header so that, once that version is gone, nobody can test a guess at its content.
The first writer that sees an unmasked one drops it. If `private_serial` is less than `serial`, a restore puts no other file's content under the entry's key.
Aliases are looked up on the grid at each use, so no device acts on an outdated one. The member's secret is made on joining, and is unknown to the cooperative.

## Details that the manual leaves out

A `GridPath` costs one round trip for each name the first time, and one in all after that.
