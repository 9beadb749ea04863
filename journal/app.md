# An app for members

## The problem

A conflict or a full quota showed only in `sync --status`, and starting at login meant writing a unit. Most members will never type a command.
All the operations existed, so the app was to add no rule. Joining, skipping and releasing lived in `cli/`, and moved below it.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Framework | aiohttp and Jinja. Handlers await the client directly, and an upload streams into an encrypted scratch file | A WSGI framework needs the blocking API and a server besides. The usual form parsers spool uploads to disk in the clear. Neither was built |
| Where the secret is | At the start of each path, new at each start | A cookie goes to every port of 127.0.0.1, so to other users' programs. A lasting secret and port would allow bookmarks, but whoever takes the port while the app is off would be sent the secret |
| Opening the browser | By a private file that redirects | The address on a command line is readable by every user. The cost: a confined browser cannot read the file |
| Settling a conflict | On the grid, with what `rm` and `mv -f` do | In the folder it would work offline, but a copy that had not been sent yet would be gone for good |
| What is shared | The `given` marks in the tree | A list kept by the app would be instant, but would miss other devices and commands, and go wrong at each rename |
| Connections | One for each folder, and one for the pages | A folder sets state on its connection, and would not hear of saves made through it |

## One loop, or a thread for each folder

The first version ran all on one event loop. It was quick in every test. Then pages were timed while the folder first sent 100,000 real files (`bench/app.py`'s pages,
sampled for two spells of 45 s, with about 90,000 files to go). That was one run of each design, on 32 cores at a load of about 70.

| Median of each spell, in ms | One loop | A thread for the folder |
|---|---|---|
| Status | 469, 365 | 64, 71 |
| The top directory | 978, 1,395 | 62, 37 |
| A directory of 50 files | 3,583, 3,020 | 187, 268 |
| A file's versions | 880, 787 | 52, 51 |
| The worst of any page | 7,408 | 855 |

A page is a chain of round trips, and on one loop each waits for the folder's next stretch of planning. With threads it waits for the interpreter's lock, 5 ms at a time.
The cost: the folder sent about 50 files a second against 65, while serving four times as many pages. That was not measured with no page open.

Neither run was finished, since the ten servers would have taken about 9 GB of scratch disk. The figures for a settled folder, in `docs/app.md`, are of 10,000 files and 90,000 symlinks.

Reading a directory of 50,000 takes 1.0 s, so the last listing is kept, and checked by its version: a further page takes 23 ms.
The lists of the trash and of shares walk the tree, 7.4 s for 1,000 directories. That is not quick. Their pages come first, with the last list. Making the walk itself short needs an index on the grid.

## Wrong guesses

- An entry with pointers was listed as shared, as the folder counts it. But settling a conflict leaves pointers too, so a private file showed as shared. Now only `given` counts.
- Showing the folder's own messages seemed enough. Two of them leave a member with no terminal stuck: a deleted folder wants a hidden directory made, and a directory in doubt wants `--release`.
  The benchmark ran into the second, and waited for ever. Both now have a button.
- The wheels' tests showed that no folder could start under Wine, which shows the host's `/proc` to a Python without `os.major`.

## Finer rules, as of 0.8.0

The manual leaves these out, since a user need not know them.

- `Host` must be the app's own, and so must `Origin`, which every change needs. Names are escaped, only the app's own script runs, and requests are not logged.
- An old page does not act on something else that has taken the name. If a directory has changed since the preview of *Go back in time*, a new preview is shown.
- The app takes up a new key with no restart. If the invitation has been used on another computer, even at the same moment, every page leads to a warning.
- Trash and Sharing show their last list while they read the tree. Something stays under Sharing until *Stop sharing* has wholly ended.

## Details that the manual leaves out

The browser gets the app's address from the private file `app.html`, since other users could read a command line.
