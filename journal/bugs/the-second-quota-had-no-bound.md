# Servers did not hold the second quota to its bound

**Seen.** By reading `server/history/ceiling.py` for a bound to state, and then in the simulator. Holders cannot tell a way back from any other save that the owner's key marks so. Such saves should end at two quotas of files, and 2½ with holds.

**Causes.**

1. Above ten servers, a marked save was compared only with what one server had. So each server allowed the whole.
2. A member with more files than quota got a ceiling of 1½ times their *files*, for the sake of lowered quotas. Two quotas of files thus earned three.
3. Saves did not wait for an audit of the ceiling, so a burst was over before the first had ended.

**Cure.** Marked saves are audited too. Files up to two quotas earn no more room for holds than one does. And once a server has taken its fair part of the room that its last audit found, it answers "busy" until the next.

| In quotas of 6 MB | Before | After |
|---|---|---|
| Ten servers: two quotas of files, rewritten for four days | 2.87 | Under 2.75 |
| 30 servers: marked rewrites for four days | 4.75 | 3.16 |
| 30 servers: one burst of ordinary rewrites | 2.01 | 1.68 |

**Cost.** Above ten servers, a member who is near the ceiling now and then waits for one audit: a round trip, or 2 s if a server has just fallen silent.

**Still open.** An audit cuts the three highest reports down, as possible lies, and a few large files lie unevenly. Versions that are not held give way only at a later audit, so a burst of small files still reaches 1.9.
Two devices that grow files at one moment can pass the quota together, and repair spreads saves that only four holders took. Both need room to be reserved on seven servers before a save, which is another round. It was not tried.

**Tests.** `versions/test_open_holds.py`.
