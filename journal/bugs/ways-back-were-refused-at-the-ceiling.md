# At the ceiling, deleting, cutting short, restoring and reviving were refused

**Found by** independent testers of the core, of the limits and of the operator's tools, on real servers.

| Seen | Cause |
|---|---|
| After `rm -r` of 300 notes, or 300 refused edits, `rm --final` and `trash empty` exited with 5 until midnight | Each notice, and each save that settles a refusal, begins a hold of 5.7 kB. 184 of them used up the day's overdraft of 1 MiB |
| A restore after ransomware stopped with 20 photos missing, and stayed refused | It depended on the same overdraft |
| `revive -r` brought back six or seven of ten files | A revival seals a file anew, so the old version is held whole |
| `truncate` was refused for a file with an insertion, or a cut within one chunk | Servers knew a cut by its having fewer chunks and at most one new one. A cut of a file with an insertion rewrites most of what stays |

**Fix.** The owner signs such saves for [the second quota](../room.md). The device knows a cut by what the edit did.

Three gaps in the first form of that were found by reading it, and then shown in the simulator:

- A mount cuts in two steps, and the second passed for a write.
- Directories and trashes could not grow for a removal or a `trash restore`, if the member was more than 1 MiB over the quota. A restore now often leaves them so.
- A restore lent the second quota to every save of its process. It now goes with the restore's own tasks.

**Cost.** One more signature on those saves. A colleague still has only the daily MiB at the owner's ceiling, since only the owner can sign. Cutting a file with an insertion still uploads what stays.

**Tests.** `versions/test_room_rules.py`.
