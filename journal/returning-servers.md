# Returning servers and their slots

## The problem

Release 0.2.0 gave a vacant slot to any preferred server that had just returned, whatever share it had. With repair slowed to
a share in 200 s, three holders after three going off for 12 s left nine of ten in another slot. The simulator had missed it, since its
files were a few chunks and repair ended within a round trip. A script showed three separate faults.

| Seen | Cause |
|---|---|
| Returning servers fetch a whole share | The plan filled vacancies with the best-ranked free server |
| Fewer disks hold different shares | A server freed its share once the slot's holder had it, though that holder was also the only one with another |
| The file cannot be read with every server up | Ten servers had each chunk, but under three older versions. Only repair looked under other versions |

## Slots

| Option | Verdict |
|---|---|
| Never invite a server that has another share | On 12 servers with four away, saves would stop although two returned servers stand idle |
| Go by the slot that the server's disk remembers | An emptied or new server takes the slot of one that is away, which then fetches everything |
| A home slot that councillors remember (chosen) | One more field in a stored view. A returning server displaces its own stand-in, which moves on to the vacancy |

That makes more moves where a partial cut passes slots to and fro: 42 in 40 s in one test, whose limit is 40. The wait between two moves
of one slot now doubles from 3 to 12 s. At first each witness counted only its own invitations, which barely helped, since different
witnesses invite. They now count the moves that they see in the view.

## Freeing

Some changes of slot cannot be avoided, so freeing has to be safe by itself. What must not fall is, for each chunk, the largest matching
between servers and share numbers.

| Rule | Verdict |
|---|---|
| Free only once this server has its own share | My first guess, and wrong. A has shares 0 and 3, D has 3 and 6, G has 6. D frees 3, and three disks with three shares become two |
| Free only if the holder has no other share | Safe, but two servers that have swapped slots would wait for each other for ever |
| Follow the holder's other shares to their holders, until the set is closed (chosen) | Those holders match among themselves, so the copy is in no largest matching that needs it |

The history checker now computes the matching at every freeing, from all servers' states.

## Reading

| Option | Verdict |
|---|---|
| Returning servers join first and copy afterwards | Not built. The stand-ins' changes would then be under old versions instead |
| Former holders keep merging their copies into each new version | Not built. They would have to hear of every save, and a reader could still come first |
| The reader compares trees and takes a chunk under any version (chosen) | Runs only after an ordinary fetch has failed, so it costs a healthy read nothing |

## A refused edit

Repair took a version that it had a doubt about as one that it had accepted, and a reader trusted one server's three shares if four
witnesses knew the version. But a stand-in learns its doubts from the liar itself. Both exceptions are gone. The price is that a save
without a notice, whose last three shares are on two servers, needs `--salvage`.
