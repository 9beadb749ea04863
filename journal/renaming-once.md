# A rename over a file takes effect once

## The problem

Up to 0.5.0 a rename over a file took effect twice: for the name when the directory was saved, and for the caps when the
pointer was ([pointers.md](pointers.md)). Five known issues came from the gap between the two, and four had a failing test.

- After a kill the cap showed the old text, and an append that was confirmed through it ended in a conflict copy.
- A rename that failed left the target's `once` counts on its source, where a new edit passed for a repeat.
- A file's first count could land in the gap, and be applied twice.
- So could a count that nine renames had pushed out of the record.
- A replaced file that a mount had open kept its content, so its cap outlasted `unshare`.

Each earlier fix had patched the gap: noted sequence numbers, rescue copies, inherited counts under several salts, and a
header section that named the former file.

## Which save decides

| Option | Outcome |
|---|---|
| The directory's, and the pointer follows | 0.5.0 |
| The pointer's, and the directory follows | Tried for 0.5.0. Five of 14 fault tests ended with a name that had no file. The model finds that in 6 states |
| The directory's, after a mark in the file | Not built. A cap's holder cannot read the directory, so a dead rename would block them |
| The directory marks both rows, and then the pointer's | Chosen. It is how `unshare` already worked |

An edit and the rename are now saves of one file, so they are ordered. An edit that comes first is replaced, as on a disk.
One that comes second goes on to the new file. Nothing is left to rescue.

## Calling off

A rival that meets marked rows could finish the rename or call it off. Finishing would replace, perhaps days later, edits that
were confirmed after the renaming process had died. So it calls off, by a save that the deciding one cannot follow.

The first idea was to decide only on the version that was seen, so that any save calls the rename off. A busy appender would
then starve a log's rotation. So the header keeps the last turn that was called off, in 8 bytes, and other edits do not matter.
A rival first looks eight times, or two editors would keep calling each other off. That affects only how often one repeats.

## Moves from another directory

The plan was that the same save would decide these. It cannot. Whoever may write the source must be able to call a dead move
off, and would need the write cap of the file that was to be replaced: a move out of a shared directory would give its
writers a private file. The replaced file is also deleted afterwards, and the source's row would lose its answer.

So the move's own verdict decides. The replaced file first announces its heir and the verdict's key. Readers ask the verdict, and
a writer calls the move off after 3 s, so a dead mover blocks nobody. The announcement is masked with the ticket's number, which only a verdict of done
publishes. It was first left open, as a small price. A test then killed a move out of a private directory, and read that file's later contents with the target's cap.

At first a writer finished the move instead, which needs no wait and starves nobody. The model found nothing wrong, since name and caps
still agreed. The test that cuts the real code off did: after a killed `mv` both files looked intact, and a later `put` to the target would finish the move and
then overwrite the moved file. Only the mover may say that a move is done.

## Counts

No order of two saves passes counts on correctly ([bugs/failed-rename-leaves-counts.md](bugs/failed-rename-leaves-counts.md)). Keeping them
in the pointer would make every numbered edit a change to two files. So the deciding save refuses a file that has counts.
`sed -i` on a ledger now fails; editing in place, `put` and synced folders work. A hard link with counts is refused too, and
[a fence](bugs/first-edit-in-the-wrong-file.md) orders its very first count with the rename.

vim's save cannot be refused, since the new file has the name before anything says that it is a save. The counted file was first left under a conflict's name.
A test with the real vim showed that a repeat by name was then applied twice, where 0.5.0 had been right. So the counted file now gets the new content, and its name back.

The case `once_count_lost_in_rename` rotates a counted log by renaming, which is now refused. `test_a_first_numbered_append_that_meets_a_rotation_is_applied_once` takes its place.

## What the plan had missed

- **A hard link, or a lost file,** cannot become a pointer, but its name may have pointers. The first of those decides. The others are
  first made to lead through it; without that the model shows two caps that disagree, after 2,667 states.
- **The mark `turning` is not needed.** Older pointers lead through the replaced file, so they can be turned before the rows are rewritten. If one
  cannot be turned, the replaced file simply stays as a further pointer.
- **A reader can be overtaken.** It reads marked rows, and by the time it asks, the deciding file is deleted or leads to a later save.
  It then reads the rows again.
- **A watcher** used to wait at a second pointer, since the first was about to be turned. After a kill that would be for ever, so it follows the chain.
- **`put` of a new name** replaced a file that got the name during its upload, and kept that file's caps. The upload has no row that
  readers can see. It is now copied into that file, which is what `put` does with any file that exists.
- **vim** gives the new file its name before it removes the old, so a gap remains that no protocol can close. A colleague's save in
  it is copied first, and the deciding save holds only for the copied version, as for `mv -f`. Giving the old file itself the conflict's name
  needs no copy, and was tried first. But the cap then left the name for good, and 12 cases of an existing test failed. It remains as the fallback.

## The model

`python -m model.renames` runs five races, with and without a hard link, in every order: 19,512 states, in under a second. It checks the promises after
every step, which covers kills. Each of its eight rules is needed. It treats a save as atomic, and has its own copy of the rules.
`tests/members/test_renames.py` cuts off and overtakes the real code at every step.

## What it costs

Round trips in the simulator, for a small file, from the call of `Directory.rename`.

| | 0.5.0 | Now |
|---|---|---|
| Until name and caps have changed, which is when a mount returns | 5 | 5 |
| A name's first save, until a command returns | 5 | 7 |
| A later save, until a command returns, having freed the old file | 7 | 11 |
| A later save, until all chores have ended | 9 | 13 |
| Create, rename and look up, in a loop without pauses | 12.1 | 14.2 |

A later save makes two more saves than before: the replaced file becomes a pointer before it is deleted, and the rows are rewritten.
Whoever reads a marked row pays one round trip more, or two if they asked for only one of the two names.

The source did not shrink. Rescue copies and the merging of counts stay in `legacy/renames.py`, because a killed 0.5.0 can have left either to do.

## A second look at the two late fixes

**vim's save** was tried with a till on another device that appends in the middle of it (`tests/simulation/test_counts_and_renames.py`).

| Scene | It did | Now |
|---|---|---|
| A numbered edit reaches the new file | Its bytes were copied back and its count was not, so a repeat was applied | The records are merged |
| An edit reaches the new file during or after the copy | It was confirmed, and went to the trash with that file | The name goes back by a rename that ends the new file on the copied version, or copies again |
| The counted file is a hard link | The name had no counts | The new file gets a copy. It has the name already, so no failure can leave them on a stranger |
| A first edit is repeated by name before the old file is removed | Applied again | [Refused](bugs/first-edit-in-the-wrong-file.md). Until then nothing tells a save from `mv log log.1` and a new log |

Making the new file a pointer would spare its users an error. It was not built: each save would add a pointer ahead of the name's own, and the eighth would push that out.

**The masked announcement** holds if no verdict of done was sent, and a mover that wakes after the call-off sends none. Two leaks remain (`tests/simulation/test_called_off_moves.py`).

- A verdict of done that reaches one or two servers is called off, but they show its header, with the number, to whoever asks. With three, the move stood.
  Any save that both decides and reveals can be left half made. Revealing in a later save would leave the caps unavailable after a kill between the two.
- The destination's marked row has the moved file's caps, and the number. It could hold a hash of the number and a masked entry. But the search for rings follows
  arriving rows, and a row whose verdict is lost is kept as a link. Both need the cap before there is a verdict, so this was not built.

**The tests that replaced others** had the same assertions, but less reach. The rotation test stopped after one rename and three numbers, where the case ran a till through twenty.
The tests of 0.5.0's rows had no file that a mount held, and no deeper directory. Nothing tested a record with another file's counts for precedence or room. Each now has a test.

## The steps and cases, as of 0.6.0

The entry lists the pointer, so a name costs one however often it is saved, and `tenfold cap` goes on printing the same
cap. Name and caps change at one moment, wherever the rename is cut off:

1. One edit marks both rows as *renaming*. Each name still shows its own file.
2. One save makes the replaced file a pointer. **This is the rename.** Whoever meets a marked row asks that file. An edit through a cap
   comes before this save and is replaced, or after it and lands in the new file.
3. The name's older pointers, which lead through the replaced file, are turned to the new one. One edit then rewrites both rows.

Any writer of the directory may do step 3. Before step 2, one who wants to change either name calls the rename off, by a save of
the same file, and its process starts again. So does one who has seen the marks for 5 s. Each attempt has a higher *turn*, so a process that wakes
up late can neither decide a rename nor turn a pointer back. If the replaced file has another name or is lost, the name's first pointer decides in its place.

For a move from another directory, the replaced file first *announces* its pointer, and the move's verdict then decides for both names and the caps.
An edit through a cap waits 3 s for that verdict, and then calls the move off. Holders of those caps can learn the moved file's only once the mover has begun to save the verdict of done.

| Case | The old file's cap |
|---|---|
| Another file is renamed over it | shows the new file |
| One program renames it within its directory, and removes it after giving its name to another file, as vim does. That may take 10 s, and 10 s more for each MB of the new file, up to 5 minutes | shows the new file. What another device saves to the old one meanwhile is kept in a file such as `note (conflict 1a2b3c4d).txt`. If that copy has no room, or the old file is saved yet again or is a hard link with `once` counts, the old file itself gets such a name and keeps its caps, and the new one gets a copy of its counts. Any other with counts gets the new file's content and counts, and its name back; the new file then ends |
| Another device gives it the name while `put` is uploading to that name | shows the new content, which is copied into that file |

The directory's readers get a key that follows the pointer, but not the key of the file that was replaced.

### Once counts

A rename over a file that has [`once` counts](../docs/api.md#repeating-an-edit) is refused. If the file lives on as a hard link, the rename saves it with a new *fence*,
between reading and saving the row or pointer that decides. An edit numbered 1 that meets a fence first saves the row and the pointer that led to it, and holds only
under that fence. So either the rename finds the count, or the edit finds the rename. Such an edit also asks, and fences, the file that its entry's `aside` names.
