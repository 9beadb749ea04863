# A store without its catalog dropped what its log still had

**Found by** the developers, who had listed it as a limit.

**How it showed.** With both mirrors of the catalog removed, a server started empty, though a file that it had just saved was whole in the log.

**Cause.** Only the catalog said where the log begins, and members' data in the log must not pass for a frame.

**Fix.** Each log file begins with a frame's label, which is the store's own. Without a catalog, the log is replayed from there, and
each file counts as lacking whatever those frames do not bring. The store still comes up fresh.

**Not changed.** A map that loses over half of a stripe costs that server the chunks beneath it. Any finite number of spares has such a
threshold, and the promise allows for it: a file is lost only if eight servers lose the same chunk, or their index to it.

**Test.** `tests/store/test_lost_catalogs.py`. One test in `test_damage.py` demanded an empty store, and now demands the file.
