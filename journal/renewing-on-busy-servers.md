# Renewing groups on busy servers

On 1,000 full servers, 15% vanished, 9% returned and 6% were revoked. After the revocation 29,000 saves failed, half of them because fewer than seven holders could answer. Witnesses fell from 87% of slots to 77%, and stayed there.

A revocation makes each holder of the affected groups join its own slot again, and it has no vote meanwhile. We found three ways in which that took more votes than it had to. **None is proved to be the cause of that run**, which has not been repeated.

| What happened | Now |
|---|---|
| A holder waited 3 s for each one ahead of it, and then began anyway. A poll counted a holder that had bid as a witness. So slow turns overlapped | Nobody begins while the view shows another's turn, for up to 30 s. The wait for a turn to begin grows with the time that polls take |
| Turns and polls waited for the whole store to be durable. After repair has staged shares, that means a checkpoint, and a late server slows its checkpoints down | They wait only for membership's records. Repair syncs what it stages, so it needs no checkpoint. One that a reply waits for keeps its pace |
| A vacancy could go to a former holder to which a stand-in was [in debt](unpaid-debts.md). It could vote only after adopting every file | Such a server is the last choice |

All three change only when something is tried. The rules for a vote are the same.

| In the simulator | Before | After |
|---|---|---|
| Fewest votes in one sound group with slow turns | 7 | 9 |
| Time to renew that group | 25 to 30 s | 52 to 59 s |
| A checkpoint of 1,500 files that a reply waits for, when each turn of the loop takes 30 ms | 13.5 s | 2.0 s |

So a revoked key keeps its power over a slow group for longer. A holder that is about to lose its slot for not renewing waits for nobody.

`python -m bench.simulated_revocation` plays the storm on 30 servers. It does not reproduce the failures: before these changes, with 15 ms for each request, no save failed, though a group fell to six votes and 42 of 639 saves took over 2 s.

## Not done

- **Voting during one's own renewal** would cost no vote at all. It changes what a tenure promises, so it needs the model of membership to be checked again.
- A holder that returns with an empty disk has no vote until it has adopted every file.
- A stand-in that is in debt does not renew, and is replaced 90 s after seven others have.
- History's repair took 4.7 of 22 cores in that run, against 1.8 in the calm. It is no cheaper, and nor is comparing.
- One read reported a rotten file though nothing was damaged. We have not found out why.
