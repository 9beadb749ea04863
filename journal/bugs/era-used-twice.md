# A group began the same era twice

**Found by** an independent tester of the core.

**How it showed.** A group in era 1 had all ten disks unmounted, and began era 1 again. A file that was revived then
went back to its old content when the disks returned. An older test met the same once shares were carried between data
folders.

**Cause.** The era was known only from the views, which are in the data folders.

**Fix.** Each server notes its groups' eras beside its keys. After a loss it bids through the eras that it has known,
and joins only a later one.

**Cost.** Reopening takes one more round of bids for each earlier era. It does not help if four or more key folders are
lost as well.

**Test.** `tests/simulation/test_repeated_losses.py`
