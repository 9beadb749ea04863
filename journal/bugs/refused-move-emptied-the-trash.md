# A refused move out of a share still emptied the trash

A move out of a share is a copy, and checks first that the copy fits if the trash gives way. A sweep over the free room, in steps of 2 to 4 kB, found three ranges in which the trash went and the move was refused all the same. The fourth showed on reading the fix.

| Cause | Example | Fix |
|---|---|---|
| Sizes were not rounded up to 4 KiB | 50 files of 10 bytes were counted as 0.3 MB, and took 0.5 MB | Count as servers do |
| The hidden directory for the copy was made before the check, and the trash gave way to it | Any move with under 6 kB free | Check first, and count that directory |
| A single file was not checked, although its copy is made empty and then filled | 400 kB with under 16 kB free | Check it too |
| A member over the quota was taken for one at it | 100 kB over, with 150 kB of trash and 100 kB to move | Count the excess |

The cost is one count of the member's usage for a single file's move too. The estimate may be a few kilobytes high, and then refuses a move that would just have fitted.
