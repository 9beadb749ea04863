# Servers that answered, but could not call out, blocked their groups

**Found by** an independent tester of splits, on real processes behind a firewall that dropped their own calls.

| Such a server as | What happened | Cause |
|---|---|---|
| A stand-in | Four kept saves stopped beside six free, sound ones | It answered polls, so it was invited for ever |
| A returning holder | Another that had returned never got its slot | Planned moves go one at a time, always in the same order |
| A restarted holder | It never counted again, and was never replaced | Only silence made a slot vacant |

**Fix.** The witness that invites counts each server's failed invitations, and plans first without those that have more (`server/membership/letdowns.py`).
An urgent invitation has failed if no bid follows within 10 s, and any has if the server gives it up. Copying and adopting have no deadline.

A server that has not caught up, and that four fellows have been calling for 15 s without replying to it, refuses their heartbeats. They replace it as absent, so no message changes.
A refusal counts as a reply. Otherwise a grid on which all did so at once could never recover.

**Two bugs in the first fix**, found by an independent tester. It refused polls too, so after a power cut it no longer made the seventh server. And a reply from any fellow ended it, so four behind one firewall kept each other in place.

**Cost.** Each wave of such stand-ins delays a replacement by 10 s. On a grid so busy that a sound one takes longer to bid, a second is invited beside it.

**Left.** A liar that bids and never adopts, or says for ever that it is copying, is not passed over.

**Tests.** `tests/simulation/test_stuck_servers.py`.
