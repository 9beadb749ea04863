# A save was refused although the trash would just have made room

**Found by** an independent check of the release, from a note of the outside record. With a quota of 3 MB, 2.93 MB used and 781 kB of that in the trash, 6 of 12 saves of 600 kB were refused on 12 servers, and none on ten.
With two servers killed it was 5 and 7 of 12, against 1 for 0.6.0. Each repeat succeeded.

**Likely cause.** `_shortage` in `member_trash.py` asks for the whole count after the refusal, and that includes the refused save's own shares.

**Open.** No fix has been tried, and it has no test yet: eight such saves on 12 simulated servers all succeeded.
