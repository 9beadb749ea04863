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
