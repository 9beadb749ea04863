# Three of the audit's scripts gave no true verdict

Found by a run of all the audit's scripts, and by the notes on release 0.4.0.

- **`swapped_disks`** expected two servers to start on each other's folders. Since `bugs/swapped-disk-makes-a-server-leave.md` they refuse. It now demands
  that refusal, empties the folders as the message says, and goes on as before.
- **`repair_onto_added_servers`** saved with seven of thirteen servers up. Since `bugs/one_liar_two_grids.md` that takes eight: the six that are away and
  one liar among the seven would be a second seven. This is a real cost of that fix. The script now demands a read with seven up, and a save once an
  eighth has started, each within the same 20 s.
  The rule for three liars then raised that to ten. The script now also demands that saves with seven, eight and nine up are not confirmed.
- **`returning_servers`** had twice been stopped before its end. It is not stuck: it reads 96 MiB ten times under its own limit on bandwidth.
  Left to run, unchanged, it held in about 20 minutes.
- **The scripts on twins, mixed with 0.4.0,** demanded that a new device's first read succeed. An unconfirmed twin may be shown only behind eight fences, and the five older servers put up none, as the manual on upgrading says.
  Showing it anyway would bring back `bugs/shown-twin-dropped.md`. On a mixed grid that read may now say that a save is unfinished, and nothing else. The next save, and every check after it, must still pass.
  An independent check found that this also excused confirmed twins, which it no longer does.
