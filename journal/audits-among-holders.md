# Audits among fellow holders

## The problem

Nothing checked a server unless a member ran `check`. With four of twelve servers paused nearly all the time, `status` said "All is well"
whenever it caught them awake. A disk that had lost files went on listing them until a scrub came by, up to two weeks later.

Shutting a server out automatically was ruled out from the start: a volunteer should not lose their place over a loose cable. So the result is
only a name in `status`, and no promise depends on it.

## What counts as a failure

Three liars complain of everyone, so a single honest complaint names a server. An honest auditor must therefore never be wrong.

| Option | Why not |
|---|---|
| Use `possession.proves`, and count any "no" | It is also "no" for a holder that missed a save, is being refilled, or has just dropped the version |
| Count only what the holder claimed and then could not prove | A server that lists a file, and admits to lacking it whenever asked, is never named |
| Count admitted gaps once they have gone on for some days | Refilling 3 TB takes 9 TB of fetches, which is 83 days at 10 Mbit/s |
| **Count contradictions at once, and gaps after a day of reminders about that one file** | Chosen. A reminder puts the file ahead of routine repairs, so the size of the backlog does not matter |

`model/audits.py` has ten rules, and fails without each. The first design had nine, and the model named an honest server with it. Presence
was checked before the question, so a holder that stopped in the middle of the last audit had its silence counted. The auditor now waits for the next
heartbeat, and counts the hour only if the holder neither left nor restarted.

## How often

The first plan was eight scattered chunks every ten minutes. That is 1,008 audits a week, and ten failures for a loss of 1%. But four
*different* fellows must see one. Among nine, each does with a chance of 0.67, and the server escapes for a week 4 times in 100, or 31 if three of
the nine cover for it. Against the loss of whole files, more files are worth more than more chunks.
Four chunks in a row every three minutes cost one seek in place of eight, and each fellow's chance is 0.98.

Twenty seeds with ten servers and 2 of 200 files lost took 0.17 to 2.12 days, with a median of 0.92. The simulator ran the audits back to back and
counted 480 to a day. It did not run a week of heartbeats. The server hid its loss and mended nothing; an honest one mends as it scrubs.

## Absence and delay

Asking nine holders every 15 s would have had its control built in, for about 13 MB a day. Timing the heartbeat costs no message.

- The first threshold was half of the time. A server that was paused for 1.9 s of every 2 scored 42%, and for 2.5 s of every 2.7 only 26%. A beat leaves three ticks after the last
  answer, which locks onto the pauses. Hence the second threshold, a fifth of the time in ten lapses. Pauses of 0.95 s in every second lock on exactly, and the simulator shows none of them.
- A lone absent holder is replaced after two minutes and is then nobody's fellow, so a week's absence would have counted as two minutes.
  Its former fellows now ask after it every three minutes.
- With 60 servers on home lines and 1% loss, two were cut off and two paused for most of 264 s. Those four were named, and nobody complained of any other.
  One that was cut off judged 23 s, and the others 273.

## The disk

Scrubbing's rank at the arm goes ahead of a waiting sync after 5 s, and repair's after 0.5 s. Audits have a rank of their own that never does. A read that
has begun still delays a sync that comes during it: a few seeks in three minutes. That was not timed. A server of 0.5.0 reads at repair's rank.

## Alerts

The rules' tests had always been skipped for lack of `promtool`. Run often, they found that the alert for half of the servers being down failed 4 times in 14:
Prometheus's `avg` is a running mean in no fixed order, and came out a little over 0.5.

## A writer could frame a holder

The model assumes that a share can be rebuilt whenever others prove theirs. A member can sign ten pieces that are not one codeword, and give them to nine holders.
In the simulator the tenth then failed its fellows' audits. Re-encoding the audited chunks would not do, since one bad chunk anywhere stops the repair, and taking the holder's word would excuse every loss.
So the holder names the chunk, and the auditor tries to rebuild that one before it counts the debt as a failure. A holder of 0.5.0 names none, and can still be framed so.

The tests of repair's traffic had come to ignore whatever was marked as an audit, so a flood of those would have passed. They now excuse one audit of four chunks for each server and turn.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Complaints

| Named as | A fellow complains if the server | Until |
|---|---|---|
| `failed audits` | failed to prove a share | 30 days after the failure |
| `unreliable` | was away or late half of the time in three lapses, or a fifth in ten, within the last half hour or since yesterday | that no longer holds |
| | was away or late for a tenth of the last 30 days, and a day in all | that no longer holds |

### Proofs

Every three minutes each server picks a saved file, a fellow holder and four chunks in a row, all by chance. It asks whether the holder has
them, fetches them, and checks them against the signed root. That needs no cap, works with servers of 0.5.0, and takes about 3 MB a day each way.
From 0.6.0 on, the read waits until no sync and no other read wants the disk.

| The holder | Then |
|---|---|
| Claims the chunks, and sends wrong ones, finds them damaged, or denies and claims them again | It has failed, and is told to read the whole share and mend it |
| Says that it lacks them, is busy, or is silent | It owes them. Every hour it is asked again, and reminded to fetch that share ahead of routine repairs |
| Still owes them after 24 reminders, and one more for each 36 MB of the file | It has failed |
| Shows a newer version or a chunk that the writer coded wrongly, or loses the slot; or the file changes | The debt ends |

A holder that has proved them must also prove four chunks of an earlier version, if it lists that as whole. It owes none that it does not list, and servers of 0.6.0 list none as whole.

A reminder counts only if the holder was present throughout, and five others proved the same chunks at the same time.

### Absence and delay

These are read from the heartbeat. An answer is late if it takes half a second more than the quickest. A server judges nobody while it
is paused, hears fewer than four fellows, or finds half of them away or late, and it discounts what its typical fellow misses. A holder that has been replaced goes on counting as away.
