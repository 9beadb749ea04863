# A folder with a read cap fetched a database in mid-transaction

**Found by:** a review of the synced folder's checks.

**How it showed:** A program on a mount wrote a large transaction with `journal_mode` MEMORY or OFF. A folder that had only
a read cap fetched the pages so far.

**Cause:** Only the mount's lease shows such a transaction, and its key follows from the write cap.

**Fix:** A save under a lock puts the lease's read cap in the file's header, masked with the read key.

**Cost:** An optional section, 150, in each file that a mount has saved under a lock. A mount of 0.4.0 does not write it.

**Test:** `tests/sync/test_databases.py`, `test_a_transaction_there_is_not_fetched_before_its_commit` with `only_reads`. It replaces an
expected failure that made a lease by hand with no save under it, which no program can follow by a torn version.
