# A copy onto the mount overwrote one Unicode form of a name with the other

Found by an independent tester of the clients, in three ways. Each time the program exited with 0, and `mv`, `rclone move` and `rsync --remove-source-files` then removed both sources.

| How it showed | Cause | Fix |
|---|---|---|
| The ohm sign and omega, or a compatibility ideograph and its usual form | The guard watched only names that some normalization changes. Omega is changed by none | It watches every name that is not ASCII, and those with `K`, `;` or a backtick, which are the normal forms of other characters |
| A thread pool, or rclone | It went by thread | Changes to a name go by process |
| `rsync --inplace` | It checked an open only if that truncated | It checks every open for writing, and `truncate` |

**A first fix did harm,** as a second tester found. It also counted changes under a directory by process, and a thread that had looked nothing up as using the stored form.
That failed a plain `rclone copy` into a directory that the source spells otherwise. Changes under a directory that the program has not made go by thread again, and an unknown form is none.

A third tester found that a thread pool's second try, when the directory exists, still overwrote files. So one name cannot be changed by both forms of its path either.

**Still open.** A thread that changes an older directory by both forms is refused, though there may be no twins, so rclone often fails there. A copy of two such directories makes the same calls. It has an expected failure.

**Cost.** The kernel does not cache directories with such names, so each path through one asks the mount's process. That takes no round trip, but a `stat` under one took about ten times as long in a single run.

**Test.** `tests/mount/test_names.py`: the tests of two forms, whose new cases failed without the fix.

**The rule for a name's path did harm twice,** as a fourth tester found. It remembered a directory's form by the parent alone, so after `mv Kunden "Kunden 2"` a program could not save its file there again.
And the plain names that it had to remember pushed out the others, so twins with 16,500 files between them were merged. A form is now remembered for the name that it is a form of, and plain names have a memory of their own.
The tests are `test_a_directorys_new_name_is_not_another_form_of_its_old_one` and `test_plain_names_do_not_push_a_form_out_of_memory`.
