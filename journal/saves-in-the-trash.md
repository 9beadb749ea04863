# A save that would land in a trash is refused

**The problem.** Caps went on working in the trash, and a save there only made the entry come back after 30 days. So a colleague's upload into a removed share was listed as saved, and was gone once the owner emptied the trash.
A synced folder likewise called an edit saved that went through a link to a single removed file. Only directories whose own cap had been handed out got a notice, and only synced folders read it.

**The first decision,** which [a later one](notices-follow-the-name.md) has widened. A removal posts the notice on everything that a handed-out cap leads to, and the one place through which all edits go refuses them (`client/write/removed.py`). No front end has a check of its own.

| Option | Why not |
|---|---|
| Each front end checks the path's directories for a notice | It costs no save. But a `File` that is open, or a link to one file, has no path, and six front ends would each need it |
| Mark every removed file | Each `rm` would cost a save, and a program could not write to a file that it has open and has removed |
| Refuse in directories only | Edits of existing files would still be confirmed |

Removing a shared tree now costs one save for each file in it, and so does restoring it. Other removals cost nothing more.

The notice comes after the removal, so a save can still slip in between, or after a remover that was killed. Fingerprints therefore stay: such an entry comes back instead of expiring.
They also cover programs that opened a file by its name.

A stale notice used to be harmless to most, and now refuses saves. So a slow remover checks that the entry is still in the trash, and not just that it is absent from its old directory. `tenfold trash restore` lifts one from a name that is in use.
Release 0.7.0 lifts no notice from a file, so files get them only once that release is shut out.

An older case required the opposite. It saved through an alias into a removed directory at a full quota, and checked that this directory did not give way. Its first save is now refused, so nothing is there to lose.
`tests/members/test_giving_way.py` still checks the old property, with notices switched off as after a killed remover, and `tests/members/test_leaving_shares.py` checks the refusal.
