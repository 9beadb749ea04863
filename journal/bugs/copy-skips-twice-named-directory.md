# A copy skipped a directory that had two names

Up to 0.5.0, `ln` gave a directory a second name that kept it alive. A mount showed both names as symlinks, so that `rm -r` of one would not empty the other.
A test showed the price: `cp -a` of the tree above copied a dangling symlink and reported success.

| Option | Verdict |
|---|---|
| Both names are symlinks | What we had. A backup silently lacks the directory |
| The first is a plain directory | Tried and undone: `rm -r` emptied what the second name was there to keep |
| The same, and the last `rmdir` restores from the trash what that program removed | Not built. An interrupted `rm -r` never gets there, the trash gives way to saves, and synced folders would see the files go meanwhile |
| Refuse only a process that has listed the directory | Not built. `find -exec rm` lists in one process and removes in another |
| Refuse every removal under the first name, as synced folders do | Chosen. It is loud, and nothing has to be undone |

A blanket refusal would break SQLite's journal and an editor's backup, so a process may remove the names that it has made, also by renaming.
Sparing all that is recent would have let `rm -r` take a file that was saved a moment before.

At first only a name that the register lists as in use was protected. But a live name can lose that mark, and `rm -r` then emptied it, so every counted name is.
None of the 12 states that a killed move of 0.5.0 leaves is refused by that.

The cost: a plain `rm`, a script's `mktemp` and `rm`, and `git checkout` fail there until the second name is made a link. That name may be another member's, so
`.linked-NAME`, where the symlink used to lead, still takes removals. Each removal under such a directory reads its register. Other directories pay nothing.
