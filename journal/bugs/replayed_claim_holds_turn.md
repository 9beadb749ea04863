# A replayed claim held up a lone writer for a minute

**Found by** an independent tester of the guards, with one holder whose volunteer is a member.

**How it showed.** Appends took 58 s, again and again, with no error.

**Cause.** A write after a pause carries a signed claim that nobody grants. Neither the sender nor the length of its turn is signed.

**Fix.** A holder remembers each file's highest such number and its member. Anyone else gets 300 ms for a claim up to that number. Another member can no longer displace or end
a session's turn by replaying its claim. Signing the turn would have been simpler, but 0.4.0 refuses a longer claim.

**Cost.** One more signature check for a write that carries a claim. A holder remembers 65,536 files, in memory, so a claim from before its restart can still get one long turn.

**Test.** `tests/simulation/test_replayed_claims.py`.
