# A move out of a shared directory takes no cap back (breaks no promise)

**Found by:** an earlier reading of the code for security.

The manual promises the opposite of a fix: a rename changes only names and keeps the file's cap, and `mv` out of a shared directory says
that `unshare` is needed. Both cannot hold. A directory's holders have the very key that `tenfold cap` gave to others, so a move that took
it from the first would take it from all, and would have to send the whole file again. `tests/audit/renames.py` checks that the cap stays
and that nothing is sent. The expected failure that demanded a new key is removed.
