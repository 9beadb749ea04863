# A restore moved an unshared tree to the trash

**Seen.** `unshare d`, and then a restore of its parent to before that, printed both `skip d` and `trash d`. Nothing took its place.

**Cause.** `unshare` gives a tree new keys. So the old entry counted as deleted for good, and the live one as added since.

**Cure.** Whatever has the name and the kind of an entry that cannot be restored stays as it is. Following the closed pointer would also find a tree that was renamed after it was unshared, but was not built. Such a tree still goes to the trash, and the restore says so.

**A fault beside it.** Two kept versions with the same content were shown as one, even with an append and a truncation between them. A time in between then had no warning.
They are now one only if nothing lies between them, or their signed times are equal.

Tests: `tests/versions/test_hidden_gaps.py`.

## A tree that was also renamed

A review of the journal listed that as open. The closed pointer cannot help, since `unshare` deletes it. An entry now says what it was made from, and a directory that 0.6.0 unshared is known by its header's ancestors.
It gets its old name back. A first version also moved it back between directories, which would have shown a share the very keys that were taken from it. It now stays where it is.
A file that 0.6.0 unshared shows only that its earlier versions are erased. While an old file has no match, such a file gets the name if the directory's history shows it there, and otherwise stays where it is. Nothing is saved to it. A new file whose history was forgotten has the same header.
It goes to the trash if it has never left its directory, and the version that first has its name has lost no other file: a copy always takes another's place. If it was moved in or renamed, or came as another file went, it stays. For one that was moved in, nothing tells it from a file that 0.6.0 moved out, unshared and moved back.
One that has a name which another is to get back goes to the trash. It used to be left as `.restoring-…`.

Tests: `test_what_was_unshared_and_renamed_gets_its_name_back` and `test_what_was_moved_out_and_unshared_is_not_moved_back_into_the_share` in `tests/versions/test_by_name.py`.
