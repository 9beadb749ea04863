# A copy onto the mount overwrote one Unicode form of a name with the other

Found by an independent tester of the clients, in three ways. Each time the program exited with 0, and `mv`, `rclone move` and `rsync --remove-source-files` then removed both sources.

| How it showed | Cause | Fix |
|---|---|---|
| The ohm sign and omega, or a compatibility ideograph and its usual form | The guard watched only names that some normalization changes. Omega is changed by none | It watches every name that is not ASCII, and those with `K`, `;` or a backtick, which are the normal forms of other characters |
| A thread pool, or rclone | It went by thread | Lookups go by thread, and changes by process. A thread that has looked nothing up has its process's latest form |
| `rsync --inplace` | It checked an open only if that truncated | It checks every open for writing, and `truncate` |

**Cost.** The kernel does not cache directories with such names, so each path through one asks the mount's process. That takes no round trip.

**Test.** `tests/mount/test_names.py`: the tests of two forms, whose new cases failed without the fix.
