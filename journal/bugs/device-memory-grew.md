# A device that rewrote large files kept growing

**Found by** a trial of daily use: 74 to 176 MB in 35 minutes, and still growing.

**Cause.** We looked for a leak, and there is none. A program that rewrote files of 4 to 11 MiB 209 times grew from 137 to 197 MiB, while `mallinfo2` showed 9 to 12 MiB in use throughout, and Python's count of blocks stayed level.
The rest was free memory in glibc's heaps. Each of the eight threads has one, and each keeps as much as it has ever held. [The mount](mount-memory-under-load.md) had met the same.

| Option | Resident, after 10 and 90 rewrites | Processor time for 50 |
|---|---|---|
| Nothing | 137; 157 MiB | |
| `malloc_trim` at the end | 197 became 147 | |
| Two heaps | 101; 109 | 13.8 s |
| **One heap** | 87; 91, level from the 30th | 13.7 s |
| Map each buffer of over 256 KiB by itself | 51; 52 | 27.7 s |

**Fix.** Members' commands, and so synced folders, mounts and the app, use one heap. The library leaves its host's allocator alone, since that may have busy threads of its own. Such a program can set `MALLOC_ARENA_MAX=1`.

**Test.** `tests/members/test_memory.py`.
