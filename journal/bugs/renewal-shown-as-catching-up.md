# A holder that renewed its tenure was shown as catching up

On 14 servers, about a minute after a roster had retired a key, `status` showed one server as catching up in about half of the runs. Every file could be read, and it passed by itself.
The first guess was a certificate that the merged roster had voided, as in an earlier bug.

**Cause.** A retirement renews every group, in turns that are spread over a minute or two. A holder is no witness during its own turn, and a server counted as ready only while it was a witness in all its slots.
With hundreds of short turns, some server was often in one.

**Cure.** A holder that began its turn as a witness stays ready during it. If the turn fails, it is catching up, and says so. What counts for a save or a read has not changed.

**Test:** `tests/simulation/test_renewal.py`.
