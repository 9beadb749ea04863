# "All synced" is true

## The problem

The status was written only when a plan changed it. An idle folder makes no plan, and the sweep took silence and refusal for
"nothing new". So it said "all synced" with every server dead, and to a revoked member. On a full disk the new status could not be
written, and the old one stayed. The watcher dropped its errors and overflows.

## Contact

Reading the directory every minute would add 0.17 requests a second to an idle 1.8, up to the limit of two. The sweep already asks one holder
about every second, so its answers count as contact, and the directory is read only after 25 s without one. One answer alone is not
enough, since three live servers of ten would pass for a grid. So seven of that file's holders must be in reach.

A status that is replaced by renaming needs free space. So the state is in a second file, of fixed size, which is written in place.
A copy-on-write disk may refuse even that, and a process can hang, so the reader also checks the file's age.

## The watcher

From the libraries' source, and for `watchfiles` from its behaviour:

| | Leaves a directory out | Running out of watches | Overflow |
|---|---|---|---|
| `watchfiles` | No, and it follows symlinks | Dropped once it runs | Dropped |
| `watchdog` 7.1.1 on Linux | Only with a watch and a thread for each of the others | Only logged once it runs | An event |
| `watchdog` on Windows and macOS | One watch covers the tree | Does not arise | An event on Windows. Its macOS code ignores the flag |
| `inotify-simple` | The caller adds each watch | Raised | An event |

So Linux uses `inotify-simple`, and the scan adds each watch before it lists the directory. That also spares a second walk of the tree,
and any tracking of renames. The others use `watchdog`, and macOS is never trusted.

Distrusting the watcher whenever a full scan finds an unreported change was considered. A notice on its way looks the same, and the first
miss would still take five minutes. So Linux's network disks are known by their type.

## Changes that no watch reports

In a trial with running folders, a file that was written through a hard link outside the folder stayed unsent behind "all synced" until the next full scan.
A watch on each such file would use up watches, and scanning them again would hash every open disk image. So their stamps are polled. A link that is
made after the scan is still known only from the next full one.

The same trial saw a file from a mount arrive after 53 s where the manual says 20. The sweep had listed its first lap before its pause, when it knew no file yet.
