# A revocation on busy servers

On 1,000 full servers, 15% vanished, 9% returned and 6% were revoked. After the revocation 29,000 saves failed, half of them because fewer than seven holders could answer. Witnesses fell from 87% of slots to 77%, and stayed there.

## Slow holders were replaced along with the revoked one

Holders that are lost together are noticed a few ticks apart. So once one slot counted as vacant, so did every slot whose holder had missed the last poll. But a revoked key counted as such a loss, and so did one that was minutes old.
On busy servers, four or five running holders of a group were then outbid at once. A bid ends the holder's vote, and the rivals took 20 s or more to join.

Now only a loss of the last 30 s takes others with it. A holder whose last answer came late is replaced only if heartbeats or a roll call find it gone. So if a slow holder then dies, its slot may stay empty a few seconds longer.

`python -m bench.simulated_revocation` plays the storm on 30 servers, a quarter of them too slow for their load. It fits what we saw at the real size, but does not prove that the cause was the same.

| Seed 1; seed 0 | At first | With the changes to renewal below | With this one too |
|---|---|---|---|
| Fewest votes in a group | 4; 4 | 3; 7 | 7; 8 |
| Seconds without seven votes, summed over groups | 461; 77 | 303; 0 | 0; 0 |
| Saves over 2 s, of 603; 639 | 585; 509 | 566; 140 | 565; 145 |
| Saves that fail | 3; 0 | 4; 0 | 2; 2 |

The votes stay, but in seed 1 saves are no quicker: the slowest servers are up to 50 s behind, and a vote that late does not help.

## Renewal took more votes than it had to

A revocation makes each holder of the affected groups join its own slot again, and it has no vote meanwhile.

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

## Not done

- **Voting during one's own renewal** would cost no vote at all. It changes what a tenure promises, so it needs the model of membership to be checked again.
- A holder that returns with an empty disk has no vote until it has adopted every file.
- A stand-in that is in debt does not renew, and is replaced 90 s after seven others have.
- History's repair took 4.7 of 22 cores in that run, against 1.8 in the calm. It is no cheaper, and nor is comparing.
- One read reported a rotten file though nothing was damaged. We have not found out why.
