# Councils, keepers and floods: what was tried, and stays open

**Found by** a review of the project's documents and journal. The tests that show these are in `tests/keepers/`, and are expected to fail.
[Quotas](large-grids-allowed-four-quotas.md), [audits](earlier-versions-were-not-audited.md) and [streams](a-member-pushed-out-others-streams.md) have been mended.

## Four councillors who hold nothing can take a group over (K43)

`model/councillors.py` compares who could sign a forgery with who is left to sign after a storm. From 15 councillors on, the two overlap as soon as a device has missed one replacement of a holder that is gone. So no rule on signers is both safe and live.
Two cures were built, and run against 46 simulations of membership.

| Cure | The four | What else happened |
|---|---|---|
| [Four of the holders that the reader knows must sign](../patches/holders-endorse.patch) | Stopped | 14 failed. Saves did not resume after the loss of four holders, stale devices never found their files, and founders could not retire |
| [Any eight must sign](../patches/eight-endorsers.patch) | Stopped | All passed. But eight of the eleven who hold nothing still take the group, so the promise stays broken at the brief's size. Release 0.6.0 cannot decode such a view, and its own certificates would have to stay valid |

Only a chain of every view since the founding, each signed by the holders before, would tell the two apart. It grows without bound, and ends for good when seven holders lose their keys. Neither cure is kept.

## The keeper's key can destroy any file (K44)

An honest keeper must be able to replace all servers, one after another. A thief does the same with servers of their own, by rosters that differ in nothing, and then wipes them. No server can refuse the one and obey the other, unless trustees sign every roster.

A server that alone has taken a thief's split refuses the successor's roster. Letting the successor believe any one server's split cured that test, and failed `test_scattered_liars_cannot_have_a_successor_split_the_groups`.
Asking for the signed roster would not help, since the thief can give one to a liar. One liar could then split the whole grid for good, which is worse than one server that has to join again.

## First requests can be replayed, and aimed at a bystander (K45, K47)

[Holding every request until the welcome](../patches/wait-for-the-welcome.patch) ends both: the bystander's test passed, and the replayed request was no longer carried out.
It failed seven other tests in `tests/net/test_sessions.py`, four of them for the promise that a first request takes one round trip.
It is not kept. `model/replays.py` shows that a replay loses nothing and makes no answer wrong, and the bystander gets at most 80 KiB of ciphertext. Forward secrecy was never promised.

A smaller rule, such as holding only large requests, would lower that figure and not end the aiming. A server may move, and a device can learn whether it is at its new address only by sending something there.

Two copies of one snapshot, whose kernel does not reseed, are in the same state and so draw the same nonces. No program can differ from itself.

## Two members can take all of a server's time (K46)

Sessions, requests, streams and memory are shared out. Processor, disk and line are not.

[Turns for members](../patches/turns-for-members.patch) was built: each member has only so many requests begun in one turn of the event loop, and the rest wait in their order.
It was run on ten server processes, of which four shared one core, on a busy machine. Two members kept looks for 32 chunks in flight at those four. A third saved and then asked for the version, which took about 20 ms on the idle grid. These are the medians of one run each, of 12 s:

| Sessions and looks of each member, at each server | As it is | 32 a turn | 4 a turn |
|---|---|---|---|
| 1 session of 500 | 325 ms | 110 ms | 245 ms |
| 4 of 300 | 2,009 ms | 512 ms | 316 ms |
| 32 of 50 | 1,061 ms | 517 ms | 416 ms |

No save failed in any of them. The patch eases the stall and does not end it: the third member stays 5 to 25 times slower. A server must still open, decode and answer every packet, and learns whose it is only by opening it.
The open test fails with the patch too, since the simulator hands a server one request at a time. It is not kept. Requests that wait would count toward the limit on those in flight, so an honest burst could be refused as busy, and the overload rules would no longer see the queue.
Nothing was built for the disk or the line, which strangers can fill without any pass.

## The status page has no password (K47)

Demanding one passed the open test, and failed three in `tests/operations/test_status_page.py`, which fetch the page as 0.6.0's manual says. Every scraper would fail likewise, and with it all alerts.
It is not kept: the page is on loopback unless its owner names another address, and metrics are off.
On real processes, `status --serve` listened only on 127.0.0.1, refused another site's name in `Host` with 421, and showed no cap. No server had a port for metrics. Other users of that machine can still read the page.

## A former keeper can have a version shown as "NAME (unverified)"

That keeper can derive the member's key, so its signature has the very bytes of one that the member made before the succession, or makes with 0.6.0. No reader can tell them apart.
Showing all such authors as "unknown" passed the open test, and failed the three cases of `test_a_former_keeper_cannot_name_another_as_an_author`. It takes the names from all of an inherited member's versions, so the true label stays.

## A recovery code fails once its seven servers have moved (K69)

A device that knows only dead addresses has nobody to ask. More addresses only put that off: seven take 672 characters, 30 take 2,850, and all 900 take 85,680.
Only a name can follow a server. So a code now begins with up to three servers that are listed by name (`tests/config/test_contacts.py`).
