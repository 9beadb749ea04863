# What is moved out of a shared directory stays open to it

**Found by** a review of the documented limits.

**Seen.** Whoever kept a file's key reads its later saves.

**Cause.** A move changes only names.

**Fix.** None. Content is sealed under the file's key, so closing it means copying it.

Three ways were worked through, and none was built.

| Option | What it breaks |
|---|---|
| `unshare` after the move | It erases history, so ransomware could do that by moving files |
| Copy to fresh keys, and trash the original | The move is no longer atomic, sends all the content, needs the room, and ends caps that were given for the file itself |
| Refuse, and answer `EXDEV` on a mount | The same for `mv`, and other programs fail. The note that a cap was given is also set for a member's own mounts and aliases, so most such moves concern no colleague |

The third is the one to try, once that note tells a member's own use from sharing. A cap that opens what is renamed over its file cannot be told from an editor's save at all.

**Test.** `members/test_known_limits.py::test_what_is_moved_out_of_a_shared_directory_is_closed_to_it` is expected to fail.
