# On a disk that another program has filled, members' edits used up the ballast (partly open)

**Found by** an independent tester of the operator's tools.

**How it showed.** After 200 to 1,000 small edits the server could not start ("No space left"), and deleting files freed nothing on it. Nothing was lost.

**Causes.** Of 440 kB of ballast on a real server, the catalog took 408, records 36, and the log nothing.

1. Each claim and notice appends the file's row to the catalog. Old rows go only with a renewal, which wanted over 1 MiB of free disk.
2. Repair added a copy without chunks to each edited file's row, though it had no room to fill it.
3. After a write had failed for lack of room, its traceback kept the file open. Removing that file freed nothing until Python next collected garbage.

**Fix.** Below half of the ballast, a checkpoint renews the catalog in one frame, and the ballast takes the freed room back. If need be, the old second mirror goes before the new first one is written,
and the old first one before the new second. Recovery finishes that. Below five eighths, a new copy that lacks chunks is refused. A failed write lets go of its file.
On the same server the ballast now stays at about 290 kB through 1,200 edits, and it restarts and frees what is deleted. `status` and `doctor` name a server that has no room at all.

**Cost.** On such a disk the catalog has one mirror for a moment, and is rewritten often. With 64 MiB of rows that holds the server up for over half a second.

**What is left.** An edited file's row stays longer by a claim and a header, up to 2 kB in both mirrors. Edits to more files than the ballast holds at that rate still use it up, and a catalog of over 64 MiB is not renewed.
That limit stays: one frame takes three times its rows in memory, and rows may fill a quarter of it. A renewal in steps needs room for both generations, which such a disk lacks.
A program that takes every byte the moment it is free gets the catalog's old room too.

**A failed attempt.** Below half of the ballast the store refused every change but a deletion or one that dropped chunks. A restarted server then never caught up, since it could not adopt the headers that it had refused.
A deletion also begins with a claim, which looks like any other.

**Wrong guesses.** Counting only the rows that were dead already let one large checkpoint take the whole ballast. And edits took the old mirror's room while it was free, so that room now counts as promised.

**Tests.** `tests/store/test_shared_disks.py` has the renewal, a crash after each of its disk changes, and the open file. A catalog above the limit is an expected failure there. In `tests/simulation/test_room_on_disks.py` are
`test_a_server_restarts_after_many_edits_on_a_disk_that_another_program_has_filled` and `test_it_then_frees_deleted_files`, whose case with small files is an expected failure.
