# Links that lead out of a tree that is being unshared

**The problem.** A writer of a shared tree moves a file out and puts a link in its place. The name looks as before, and after `unshare` the writer still reads all that is saved under it.
Release 0.5.0 warned, and exited with 0. Nothing tells such a link from one that the member made to a colleague's file.

| Option | Verdict |
|---|---|
| Warn | A script or a hurried member misses it, and the leak is silent from then on |
| Unshare the target too | It may be a colleague's, whose own name for it would die |
| Always copy | A link to a shared ledger would silently stop being that ledger |
| **Refuse, until the member says `--links keep` or `--links copy`** | Chosen. It costs one more command on trees that have such links |

The check runs twice: before anything is changed, and at the end, since the writer can plant a link during the run. Copies are made only at the end, when no old cap can see their keys.
A tree with no links is spared the second walk.

**What we got wrong.** The first version ignored links in the trash, so that `rm` of a link would end the refusal. A tester then had the writer plant a link and remove it: the member misses the file,
restores it, and leaks again. Refusing those too would block `unshare` for 30 days, as counted hard links in the trash once did, and deleting them would lose a name.
So they get a read cap, through which nothing can be saved. The cost is that a removed hard link to a file outside comes back as a link that only reads.

**Tests.** `tests/members/test_outward_links.py`.
