# Replacing the holders that block a save

## The problem

A save to a file that had just lost four holders took 9.4 s in the simulator, and 14.7 s if the council was short too, so
that all ten slots had to be filled. Four to seven seconds of that went on noticing, since heartbeats decide after seven.
Safety needs four round trips between servers and two from the device, which is about 1.1 s at these distances.

Shorter heartbeats would cost every idle server traffic, and would replace holders that no save needs. Only a device knows
at once that a save is held up.

## The design

The device tells one holder. That one polls the council, and if the alarm looks true the other councillors do so too. Each
decides for itself who is silent, by `protocol/membership/roll_call.py`. The holder answers the device once stand-ins
have bid, and those keep its requests until they can vote. No quorum changes, and the model of the protocol has no clocks,
so it already allows any replacement at any time. What could break is the promise that a holder which answers is not
deposed. `model/roll_calls.py` checks that over every mix of prompt, far, stalled and lost servers.

`python -m bench.blocked_save` gives these medians, in seconds. The first three rows have seven seeds, on which the design was tuned.

| | Four holders lost | Six | One, and seven others | Four, and four others |
|---|---|---|---|---|
| Heartbeats alone | 9.4 | 10.0 | 10.0 | 14.7 |
| The first version | 2.9 | 3.5 | 4.4 | 3.9 |
| With the three cures below, and the two safeguards | 2.7 | 3.3 | 3.8 | 3.6 |
| Nine other seeds, once stand-ins adopted a file in two round trips | 2.5 | 3.3 | 3.6 | 3.6 |
| The worst of those | 4.1 | 5.2 | 5.1 | 5.7 |

## What the timelines showed

- **The last stand-in was refused.** Once three of six slots were filled, saves could go through, so endorsers went back to
  their two-second probe. The stand-ins' repair meanwhile waited 3 s for the dead holder. A verdict now stands while the
  holder stays silent.
- **A short council waited for answers that could not come.** A publication waits as long again for three more than a
  majority, to save its second round. After a roll call it knows that they are not there.
- **Endorsers were slower than the leader.** Councillors that hold no slot have no sessions with each other, so their calls
  take two round trips. They now start before the leader has decided, and allow half as long again in place of twice.

## The safeguards

| Guess | What showed it wrong |
|---|---|
| A fixed 0.4 s, as in the first trial, which reached 3.3 s | It deposed a holder that was 0.4 s late, even a single one while saves went through |
| A multiple of what a majority of the council takes is enough | A busy file slows only its ten holders, and the eleven idle councillors are a majority. A holder that answers later than usual now gives the others more time too |
| That margin needs no floor | On a quick network four holders were replaced after a stall of 0.9 s. The least is now 0.5 s for the leader, which makes about 0.9 s from the save's start |

Four holders that stall together for over a second, while everyone else is prompt, are replaced. No save succeeds meanwhile.

## What it costs

A false alarm costs one poll of the council, at most once a second for each holder that is told. A true one adds up to 400
requests, which groups share. Four holders that restart together are now replaced if a save is waiting, where they used to
have seven seconds. [Unpaid debts](unpaid-debts.md) keep that cheap.

## What stands between this and 1.1 s

In a typical run the device waits 0.25 s before it sounds the alarm, and the roll calls end at 1.1 s. The bid takes 0.15 s
and becoming the holder 0.3, while the stand-in adopts the file. The device then claims, writes and sends the notice again,
in 0.9 s, of which half goes on the stand-in's fetching the hashes of a base that it lacks. Sending the same write to the new
holders would save the claim. The rest is the time that a slow holder is given.
