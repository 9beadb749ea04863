# Emptied servers forgot that holders had been replaced

**Found by** the developers, who had listed it among the assumptions.

**How it showed.** On 14 servers, four holders were replaced while down, and the file was saved. The other six lost their
disks and the stand-ins went down. The four returned, and a read gave the version from before the save.

**Cause.** A poll that hears every holder counts emptied servers, or no group could begin a new era. Those knew only the
founding view.

**Fix.** A server notes each group's view beside its keys whenever a holder, a council or the era changes, and starts from
that note. It then stands like a server on an old disk, which the model already covers: the view is higher, and counts for no more.
This replaces the note of eras, and the rule that used it.

**Cost.** Three syncs on the key folder's disk for each such change. Nothing waits for them.

**Test.** `tests/simulation/test_repeated_losses.py`
