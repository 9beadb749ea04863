# A server that had lost its earlier versions passed every audit (K81)

**Found by** a review of the project's documents and journal.

**Cause.** Audits picked only current versions.

**Fix.** A holder that has proved the current version must also prove four chunks of an earlier one that both servers list. Wrong records fail at once, and a refusal if it is repeated after a fresh claim. The holder is then told to read its shelf for rot.

**What is left.** A version that a holder does not list is no debt, since it may have given way there.

**No audit can catch a server that fetches its share from three others.** Repair needs any admitted server to be able to code any share from three, without a key. So the cheat's answer has the very bytes of an honest one, and differs only by a round trip, while an honest read may wait 25 s for the disk.
Its fellows cannot refuse the fetches either, because any member may make them on its behalf. `tests/keepers/test_open_limits.py` has such a server. A holder of 0.5.0 that a writer has framed needs an upgrade, since only later releases can name a miscoded chunk.

**Cost.** One more listing and fetch in each audit of a file with earlier versions.

**Test.** `tests/versions/test_audits.py`
