# A server without shares passes audits by fetching from its fellows

**Problem.** Any three shares give the rest. A holder that stores nothing can fetch the audited chunks from three
fellows, code its own records, and answer with the very bytes of an honest holder.
[An earlier entry](bugs/earlier-versions-were-not-audited.md) said that no audit can catch that. A review suggested
that fellows report fetches of audited chunks. That was built and tried.

**Result.** The reports catch the cheat. But they also let one liar get an honest volunteer named, so they stay out.
`patches/ask-fellows-about-audited-chunks.patch` has both methods and their tests.

## What was tried

Each server notes its last 4,096 reads. After a proof, the auditor asks the other holders whether *anybody* read those
chunks meanwhile. Who asked must not matter, since the cheat can fetch through a member's pass.

1. **Three reports.** The holder is blamed if three fellows say yes. Four cannot be required, as three shares are enough.
2. **A decoy.** The auditor asks about the audited chunks and about others, drawn in the same way, and does not say
   which are which. A fellow that names the right ones alone adds 1 to a score, and one that names the wrong ones takes
   4 away. At 36 the holder is blamed. Each fellow has a score of its own, so that an accomplice cannot spoil the others'.
   A liar that can only guess gets there about once in 2³⁴ audits.

In the simulator, with ten servers and 20 files, the table gives the number of one server's audits until it blamed
somebody. A server makes 480 a day, and each run ended at 2,000.

| | Three reports | A decoy |
|---|---|---|
| The cheat fetches from any three, through a member | 9 | 757 |
| Three liars always say yes | **1** | never |
| Three liars guess | **5** | never |
| A liar passes the question on to the honest holder, and repeats its answer | **9** | **354** |

Bold figures are of honest holders. One honest complaint is enough to name a server, since three liars add theirs.

## Why the decoy fails

I expected the decoy to be the cure, since liars cannot know which chunks were audited. But the audited holder has just
read them, and it answers the same question truthfully.

It cannot simply leave audits out of its answer. Whatever an auditor may do to a holder, the cheat may do to three
fellows: it passes the auditor's whole conversation on as an audit of its own. So if audits are left out, the cheat's
fetches are too. If they are not, a liar learns the secret from the honest holder. The same goes for a message that has
the holder forget a read, or add the decoy to its notes.

Only the *rate* differs: the cheat makes three audits for each that it gets.

## Not built

| Idea | Why not |
|---|---|
| Leave out one audit from each fellow every half hour, and make one secret audit in that time | It would catch a lone cheat, which needs 27 fetches where 9 are hidden. With two accomplices 9 are enough. A liar could also time its own fetches of both spans, since the audited one is in the holder's page cache |
| Fellows withhold the audited chunks for some seconds | Members' reads would wait, and any liar could make them wait. An honest audit may itself wait 25 s for the disk |
| Time the answer | The cheat adds one round trip, which is less than a seek on a busy disk |
| Encode each share with a function that is slow to compute | Every save and every repair would pay for it |

Either method also lets any server ask whether a given file has just been read, and adds eight requests to each audit.

## Why no audit can name every such server

The methods above each failed in their own way, which left open whether a better one exists. Take any audit that gives an honest holder a time *T* to answer, and two histories.

1. Holder H stores nothing. A second identity L, which may be any member's pass, reads three fellows' shares from end to end once in every *T*, on a schedule that was fixed beforehand.
   H codes the chunks that it has been asked for as they pass, drops the rest, and answers after *T*.
2. H is honest and stores its share, and its line delays each answer until *T*. L reads the same shares on the same schedule, and drops them all.

Coding is deterministic, so H's answers have the same bytes at the same times. L's reads depend on no challenge, so the fellows see the same requests. Every honest party therefore has the same view,
and a rule that names H in the first history names an honest H in the second. The proof uses three things that Tenfold promises: repair needs no key, any member may fetch shares, and a slow holder is not a failed one.
For `check`, which reads the whole file, L need only read it at the same time.

The proof does not say that cheating is cheap. With *T* at a day, a cheat must download three times what it pretends to store, every day. A cheat that fetches only the audited chunks could be caught by statistics:
each server would commit to the list of chunks that it has served, and reveal it only once all commitments are in. That stops the liar who passes the question on, which defeated the decoy.
It was not built. It would show every server what every member reads, and by the decoy's figures it needs a day and a half of one auditor's audits. It also ends nothing while a holder may say that it lacks the chunks,
have them repaired, and prove them an hour later, as an honest one with a damaged disk does.

## What this means

The cheat is one of the three liars that a file can do without. A holder that really stored its share could just as
well withhold it when it is needed. What is lost is the warning: ten proved shares may be only seven.

**The old test proved nothing.** Its cheat sent a malformed reply, which counts as a debt and brings no complaint at
once. It now codes its share properly, and the test checks that the fellows took its proofs.
