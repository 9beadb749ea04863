# A save was confirmed into a trash, and stayed out of sight for 30 days

**Found by** the tests that kill a removal at each step, and by reading how notices are paid for.

## A revoked member's file

**Cause.** A notice is a save, and servers took no save under a revoked member's deed. Whoever posted one would have taken the file's cost over, so it got none.

**Fix.** With `protocol-7`, servers take a save under that deed if it repeats a version that they have. Notices are posted and lifted that way. So is the save that settles a refused takeover, whose outcome used to stay unknown.

**Cost.** Release 0.8.0 restored such a file without lifting a notice from before the revocation. If nobody has saved it since, it now refuses saves until `tenfold trash restore PATH`.

**Test.** `simulation/test_notices_and_quotas.py::test_a_revoked_members_file_refuses_saves_in_a_trash`.

## After a killed removal

**Cause.** A removal takes the name, and then posts the notices.

**Partly fixed.** The next writer who looks at the directory posts them, as before. If any was missing and the entry has been saved to, it now gives the name back within seconds.
The save is still confirmed while the file has no name. An entry whose fingerprint could not be taken waits for its expiry, as before: bringing those back at once undid removals that nobody had saved to.

Two other orders were worked out on paper, and not built:

| Order | Why not |
|---|---|
| Mark the row, post, take the name, and let whoever sees the mark finish the removal | A save before the notice is still hidden by a removal that was killed long ago |
| The same, but whoever sees the mark lifts the notices | This would close the hole. But a colleague's lookup cannot tell a dead remover from a live one, and would lift its notices after `rm` had returned. So the mark needs a lease that is renewed while a large tree is walked. It also costs a third save for each `rm`, and every other way into a trash needs it too |

**Tests.** `members/test_notices.py::test_what_is_saved_after_a_killed_removal_has_its_name_once_a_writer_has_looked`. `members/test_open_holes.py::test_a_file_takes_no_save_in_the_trash_after_a_killed_removal` shows what is left.
