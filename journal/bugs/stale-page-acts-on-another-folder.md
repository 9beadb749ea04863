# An old page of the app acted on whatever had the name by then

**Found by** reading, then shown in Chromium on a real grid. After two folders had swapped names, an old page put the wrong one back in time, uploaded into it and
synced a private folder into it. *Put back* brought a later file of the same name. Settling a conflict trashed a directory in which a file had just been edited.
An upload over a file without history did not say that nothing is kept.

**Cause.** Addresses name places by path, because they may hold no cap. A first fix added a hash of the entry to three links, and checked it before the handler ran.
Every other link had to remember it, and the check and the step were two lookups.

| Option | Verdict |
|---|---|
| Add that check to more links | Keeps both faults |
| Look up once, and go on from the bare cap | Atomic, but messages lose the path, and `unshare` needs the name |
| Pin the path (**chosen**) | The lookup that finds the caps is the check. Paths and links that are made from a pinned place keep the pin |

The first two were not built. A synced folder keeps its pin only until it is first bound, since `unshare` rightly gives its directory another cap.
*Put back* names the time of the removal. A conflict's loser is compared again as it loses its name, a tree by its fingerprint.

**Steps that this missed.** *Keep both* renamed whatever had the copy's name, and a conflict's winner was not checked during the step. A rename now checks its source's pin in the edit that moves it.
*Take off* and *Keep here* carry the directory's mark. A release carries the local identity, and a file's stamp, from the page that asks.

Going back in time also undid what changed after its preview. We first left that, since a refusal lets a program that keeps spoiling files block its own cure.

| Option | Verdict |
|---|---|
| Compare the lists of changes | Misses new work in a file that is listed already |
| Spare what is dated after the preview | Trusts other devices' clocks, and names have no dates |
| Hash the names and versions that would be undone (**chosen**) | Refuses and shows a new preview. Each save and removal checks its part again |

Only after such a refusal does the page offer to undo further changes too. A save that comes between the last check and a removal goes to the trash with its file.

**Tests.** `tests/app/test_stale_pages.py` and `test_conflicts.py`.
