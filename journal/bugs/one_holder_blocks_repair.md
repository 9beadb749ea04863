# One holder could stop all repair of its files

**Found by** an independent tester of the guards against liars.

**How it showed.** A holder kept sending its fellows empty parts with each file's own header. As disks were replaced,
files went from ten shares to two.

**Cause.** Repair gives way to an upload, and any request renewed the upload's timer, even one that was refused.

**Fix.** Only a part that is proved and new counts as progress. A reader can send true parts slowly, so a job also gives
way for no longer than the file takes at 1 Mbit/s.

**Cost.** Under a slower upload, a holder that could fetch the share from others may get it twice.

**Test.** `tests/repair/test_pestering.py`
