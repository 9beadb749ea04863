# `chmod` and `utime` on a mount could do nothing

Found by an independent tester of the clients. A colleague made a file 777, `chmod 644` returned 0, and it stayed 777.

**Cause.** The mount skipped a change to the mode that it remembered: for a second by name, and for as long as the file was open.
Likewise it gave a time to the version that it remembered, so the time did not show if a colleague had saved since.

**Fix.** It asks the grid before it skips one, and for the current version before it sets a time.

**Cost.** A `chmod` that changes nothing takes a round trip, and setting a time takes one more.

**Left.** A second tester found that a mount which still has the older version open does not show the time that it has set. It shows that version's time, with its bytes.
No fix was built: a backup tool that saw the new time with the old bytes would take its copy for current from then on.
`test_a_time_that_is_set_shows_in_a_file_that_is_open_at_an_older_version` is expected to fail. That the time goes to the colleague's content is as on a local disk.

**Test.** `tests/mount/test_open_files.py`.
