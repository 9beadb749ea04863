# Read errors that passed erased a server's earlier versions

**Found** by an independent tester of the store, who made `pread` fail on eight idle servers for a minute.

**Cause.** The shelf read errors as zeros, so a list passed for rotten and its card was removed. Settling a held copy and reading the tables at a start did the same.

**Fix.** A read error changes nothing. Records that cannot be read only cease to count as whole, and are replaced by what repair brings.
A list, header or undo is given up only once four other holders list every version whole, or all must be erased or expired. A server first ceases to list its own as whole, so holders never count on each other.
A server that can read neither table refuses to start, as it does for its manifests. A recount that misses a file is not used.

An independent tester of the fix saved a file during the errors. Its chunks had been noted as missing, and nothing read a superseded copy again. Settling now does.

**Cost.** A list that stays unreadable on seven or more holders keeps its room for up to 60 days.

**Tests:** `tests/versions/test_read_errors.py`.
