# Times were misread, or shown so that they gave another version

**Found by** a review of the code.

**Seen.** `14.30` was taken for 14:00, and `2027-01-08+02:00` for two in the morning. The repeated hour of autumn restored an older version. The app stayed in its first zone.

**Cause.** `fromisoformat` guesses, and the C library reads the zone once.

**Fix.** `base/times.py` refuses other forms, and local times that come twice or never. It shows an offset where one is needed, and fractions of a second where versions lie that close. A version is never dated after the next.

**Test.** `versions/test_times.py`.
