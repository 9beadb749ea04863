# One configuration, and one feature for each release

## The problem

Four features had piled up, with about 40 branches for their absence. About 1,050 of 1,073 simulated scripts ran with
all four off, which no new grid does. So the tests covered a product that nobody had.

## What turning them on found

The simulator now has every feature on. Some twenty tests failed, and four causes were faults of release 0.7.0:

| Fault | Cause |
|---|---|
| A whole save of an old file had an unknown outcome, if its last save was unfinished | The edit steps back so that the file can first be sealed for history. The saver took that for a failure, and on an unconfirmed base it settles a failure by saving a *patch*. Holders without the base could not take one. Such a step back is now `Deferred`, and needs no version |
| An audit accused an honest server that was refilling | It had an earlier version twice: whole on the shelf, and with gaps among the current copies. It listed the one and read from the other |
| A save failed while four stand-ins caught up | A device waited longer only while stand-ins were *bidding*. With early votes they have their slots at once, and keep the request waiting |
| Appenders in an outage kept each other trying, for 27 s in place of 23 | Four holders' word that there was a queue renewed their patience, although fewer than seven had answered at all |

The first guess for the first was that sealing an old file simply cannot work on an unconfirmed base. It can: that is a
whole save too. For the last, no longer excusing the time spent at a mailbox changed nothing. For the third, noting
which holders answer as non-witnesses failed, since they do not answer.

The other tests counted on there being no history, or on a seed's luck. With six holders replaced, stand-ins fetched
48 MiB for a 32 MiB file with two small earlier versions. That is wasteful and not wrong, and was left.

## Upgrading

| Question | Chosen | Why not otherwise |
|---|---|---|
| How does a stopped grid get the features? | `coop enable --stopped`, and one copied roster. The other servers fetch it | Taking silence for "stopped" would let an offline keeper shut a running grid's servers out by mistake |
| Which features does that switch on? | All, `protocol-6` too | Releases 0.6.0 and 0.7.0 both speak protocol 5. Nothing else would keep out servers of 0.6.0, whose fences made a read need all ten |
| Who refuses an older program? | Both ends. A caller names the oldest protocol that it will speak | If only servers refused callers, a new device would still count an old server's acknowledgement |
| What does a device do whose roster lacks one of the four? | It demands protocol 6 | Such a server runs only under a complete roster, and hands it over. `status` and the keeper's commands still speak to all |
| Does `grid up` enable `protocol-6` on a grid of 0.7.0? | No, it says what waiting costs | That grid can run as it is, and the step cannot be undone |

A grid of 0.7.0 was upgraded one server at a time under two devices of each release: 312 rounds, no failed call, and the
longest append took 0.9 s. A copy then went back to 0.7.0, and the original enabled the feature and refused the old devices.

Two known issues were listed as needing a 0.6.0 peer, and do not: a DuckDB log that 0.6.0 once synced, and a file that
it once moved over another. They lie in stored data, so their tests stay.
