# DuckDB lost confirmed rows when programs took turns on mounts

**How it showed.** Three programs on two mounts each connected, inserted a row and closed, for 15 s. Of 84 confirmed rows 60 were there, with no error.

**Wrong guess.** The mount's inodes had just been redesigned. But 0.5.0 kept 64 of 93, and a local disk 251 of 252.

**Cause.** `strace` shows that DuckDB 2.0.1 reads its headers through one descriptor, locks another, and does not read them again. It then overwrites a checkpoint that
was made in between. On a mount that gap is several round trips, and a lock waits 0.3 s for a lease, so it is often granted just after a checkpoint.

| Option | Verdict |
|---|---|
| Call it DuckDB's bug, and advise a lock file | That kept 39 of 39, but nobody would know to do it |
| Do not wait for the lease | Narrows the gap only |
| Refuse any process that has read an older version | SQLite also reads before it locks, and reads again. Other programs would be refused for nothing |
| Refuse only for a file that begins as DuckDB's do | Chosen. It gets the `EAGAIN` that it would have got a moment earlier. All 57 confirmed rows were kept |

**Cost.** A rule for one program, in `early_reads.py`. Connecting again succeeds.

**Test.** `tests/mount/test_two_devices.py`: `test_duckdb_is_told_that_its_file_is_locked_if_that_has_changed_since_it_read_the_header`.
