# Ten councillors record a takeover, and eight sign it

## The problem

Two tests of 0.7.0 were expected to fail. On 11 to 17 servers, a bare majority could replace holders behind a split, and a read's poll met that majority only in liars.
And any four councillors could sign a certificate, although none of them held a share. If one server in 20 is hostile, 1.9% of councils of 21 have four such servers, and 0.0004% have eight.
Four hostile holders, which the design accepts, occur in 0.1% of groups. So the certificate was the weakest part.

## Hiding a takeover

| Option | Result |
|---|---|
| Give every read's poll three answers to spare | Rejected in 0.7.0: it hides all files when four or five servers are down |
| Ten record the bid, and ten record the new holder | The first trial. It passed both old tests. But a stand-in that restarted between the two found itself in its own view, and rejoined with a bare majority |
| The same, with a mark on disk for an unfinished takeover | Built, and it closed that gap. An emptied disk lost the mark, and a lying stand-in simply ignored it |
| **Ten record the bid. Readers go by bids, and writers count a stand-in only with its certificate** | Chosen. It needs nothing on disk |

The third row's liar showed a hole that 0.7.0 had on grids of every size. A writer counted any *bidder* that called itself a witness, and a reader's poll looked only at *holders*.
One lying stand-in got its bid signed while a holder restarted, showed it to six holders only, and confirmed a save with them. The other four then gave the old version, on 13, 17 and 21 servers.
My first script for this passed, which I took for safety. The writer had pushed the bid to the other councillors by chance, and the read failed only when those pushes were delayed.

Now the endorsers of a holder see for themselves that ten have the bid, a writer wants that certificate, and a reader drops a witness that has been outbid. `model/takeovers.py` fails without any one of the three.
A calm save sends nothing more. A device that knows of a bid and not yet of its certificate polls once.

**The cost.** With fewer than ten servers up, absent holders keep their slots. No save is lost by that, since a save on 11 or more servers needs eight to ten up, and seven holders are then among them.
But a save that was cut off, on 11 to 13 servers with four holders down, now stays undecided until a tenth server is back.
The first trial also left the spare servers of a grid of 11 or 12 without shares. They now get spare copies, after the same wait as a stand-in.

## Eight signatures

[The trial](patches/eight-endorsers.patch) changed one constant. Every stored view with four signatures was then refused, and with it every file of a group that had ever changed.

| Option | Result |
|---|---|
| Accept four or eight | No gain, since a forger sends four |
| Four, and one more for each server beyond ten | It would be exact on up to 14 servers. But the number would change as the grid grows, and each step would need a renewal |
| Eight only for takeovers | A reader with an old view cannot tell a takeover from a renewal. Four could also still begin an era |
| **Eight from one generation on** | Chosen. Groups already renew when a key is revoked, and that takes the power from older certificates |

The roster names the generation in a section, since the feature's name alone does not say when it came on. A roster that has the feature and lacks the section, as a keeper on 0.7.0 could sign, asks for four.
A merge of two lines that disagree starts anew, and so does a new keeper: servers may have made certificates of four under the other line, or under a thief's roster.

**The cost.** A renewed view has about 17 kB, and had 9. A grid of ten with three down cannot renew until an eighth is back. If the third fails in the moment between a holder's bid and its certificate, that holder does not count until then.
Eight councillors who hold nothing can still take a group of 18 or more servers. `model/councillors.py` shows that no rule on signers ends that.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Certificates

| To | Each signer checks that |
|---|---|
| Bid for another's slot | The holder does not answer, is leaving, ranks lower, or has failed to [renew its slot](../docs/design.md#generations) |
| Become the holder | The bid is published, to ten if it takes another's slot, and is the bidder's only one. Three more than a majority of the council have signed *receipts* for that, or else the signer has published it again |
| Name a council | It is the roster's. If it is larger or has over three newcomers, a poll of its own shows that the hand-over [may begin](../docs/design.md#rosters-and-addresses) |
| Begin an era | A poll of its own finds seven disks lost |

### Generations

Over the years many servers leave a council, and eight of their old keys could sign a certificate. So every council and every
*tenure*, which is one server's spell in a slot, has a *generation*. That is a roster's serial, and a later one outranks all of
an earlier one. The roster records when each server was retired or revoked, and its key signs only for generations before
that. A tenure's number is `generation << 32 | era << 22 | count`.

When a server leaves, its groups name their councils again, and each holder joins its own slot again in the new generation.
Nothing that the departed key can sign then raises the view. Holders take turns, because one does not count while it joins, and so do groups, because nearly all have to renew.
A group takes 10 to 20 s, and a large grid one to three minutes, or six under a storm's load. A slot that is still unrenewed 90 s after seven others counts as vacant. Until its council
is renewed, a device's poll needs the roster's council too.
On a grid with [trustees](../docs/threat-model.md#a-thief-of-the-keepers-key), every group renews when the key of an invitation ends, since a thief of the keeper's key could put its server on any council.

Until the feature `protocol-6` is on, four signatures make a certificate. The roster that switches it on begins a generation, and names it in its section `eight-sign-from`.
Every group then renews. Older certificates stay valid, so files stay readable meanwhile, but cannot raise a renewed view. A new keeper's first roster, or one that joins two lines that disagree about this, names its own generation instead.
A group of which fewer than eight councillors are up goes on as it is, and renews later.
