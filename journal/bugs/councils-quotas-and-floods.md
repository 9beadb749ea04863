# Councils, quotas and floods: what stays open

**Found by** a review of the project's documents and journal. None of these is fixed. Each has a test in `tests/keepers/test_open_limits.py` that is expected to fail.
The cures below were reasoned about, and neither modelled nor built.

| Bug | Cause | The cure that was considered, and why it was left |
|---|---|---|
| Four councillors who hold nothing can take a group over | Any four that have sat on the council make a certificate | *Four present holders sign.* A device would then need the whole chain of views since the founding. *Eight of 21 sign.* A bid already needs 11 up, so with three liars this stalls nothing by count. But it doubles every certificate, needs eight to see a holder as silent, changes nothing on grids of up to 13, and devices of 0.6.0 would still believe four. Polls also allow for only three liars in a council |
| The keeper's key can destroy any file | It admits servers, so it can fill any council | Trustees would have to sign every roster |
| A server's key opens recorded sessions, and first requests can be replayed | The first request leaves before any answer | A round trip more for each session. Contents stay encrypted under their caps, and only harmless requests leave early |
| A member can push out others' streams, and two can take all of a server's time | Streams, CPU, disk and bandwidth are not shared out | Each would need a queue for every member. [Sessions and requests](two-members-took-all-sessions.md) are mended |
| A server can aim devices' first requests at a bystander | As for replays | The same round trip |
| The status page has no password | It is meant for loopback | A password would break existing scrapers |
| Beyond 33 servers a member can store two to four quotas | Each server asks 32 others, and halves the estimate | *Count on all 900 when the sample comes near the quota.* That is 900 requests from each holder, too many to repeat every second. Repeated seldom, a deletion would count only after a minute, while a device whose trash has given way waits 3 s. It needs an accountant for each member |
| Earlier versions are not audited, and a server can pass by fetching what it is asked for | Audits pick current versions. Any three shares give the rest | The first is only work. The second cannot be told from a slow disk unless shares are sealed for each server, which repair could not redo |
| A recovery code fails once its seven servers have moved | It has no other address | None without some lasting name. Servers that are listed by name keep a code alive, and `--roster` gets past it |
