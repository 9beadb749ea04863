# What servers say to each other in calm

## The problem

On 225 servers, 19% of a calm server's processor time went on feeds, heartbeats and their transport. Each pair of fellow holders exchanged a beat every 3 s and a
feed each way every 5 or 6 s. A server has 9 fellows on a grid of ten, 29 on thirty, 58 on 225 and 63 on 900. So on 900 it woke for some 42 exchanges a second, beside
66 requests from members.

## Options

| | |
|---|---|
| A longer period for everything | An absence is noticed later, and four lost holders already take 12 to 16 s to replace |
| The feed rides on the beat | Saves half, and no more at any size |
| A digest in place of the feed | Under steady edits two holders' digests never agree, so it needs a cut in time that they share |
| **A fixed rate for each server, and warnings** | Chosen. Each server is still asked about three times a second, by someone |

A feed needs no warnings. A save is on seven holders, and one that missed it hears from the first of them.

## What each gains

Requests that each server sends in a second, in the simulator, with 160 servers of 18 fellows each and 27 saves a second. The last column is arithmetic.

| | Before | After | On 900 servers |
|---|---|---|---|
| Beats | 3.0 | 1.8 | From 10.5 to 1.8 |
| Feeds | 3.5 | 2.0 | From 10.5 to 2 |

The feed also made a summary of every change for every fellow, before it looked whether they shared the group. It now looks first.

## The cost, and a wrong guess

The last fellow knew of an absence after 9 and 10 s, against 7. The first version had a warned server wait for its next tick, and for the other end's head start. It now asks at once.

A rate of feeds alone would have slowed a quiet grid too, where 20 s is promised. So a server saves up enough to tell every fellow twice, and pays only for what it sends.

An idle server on a grid of ten gains nothing. It takes about 3.4 ms a second, of which two fifths are scrubbing at its least rate and most of the rest is waking for beats.
