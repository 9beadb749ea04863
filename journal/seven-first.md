# A large save goes to seven holders first

## The problem

Streams took equal turns, so all ten shares of a large save finished together, at 10/7 of the time that the save needs. Small saves to the same file wait behind it.

## Options

| | |
|---|---|
| Send only seven, and let repair make the rest | Each of three holders would fetch the whole change from volunteers' uplinks |
| Start the other three late | If one of the seven is slow, the line stands idle meanwhile |
| **The other three get only what the seven leave of the line, one after another** | Chosen. At worst all ten finish when they did before. After 2 s all take equal turns, so that a command which ends leaves little behind |
| Send once, and let holders code and pass on | **Not built.** By arithmetic 1 MiB would take 0.55 s, but each of seven holders uploads 0.43 MB, which is 0.7 s on the fifth of lines that have 5 Mbit/s |
| Send a segment's shares as datagrams, and dial nothing | Not built. It would save the 60 ms between the first and second columns below. But at 0.5% loss, one of seven messages of 37 packets needs a resend three times in four |

## Figures

`python -m bench.field large --servers 10 --count 3 --kib 128 1024` on a quiet machine, `946820a` and its successors in turn. Each cell has three runs' medians, in ms.

| At 20 Mbit/s | Limit | Before: no streams yet | streams open | After: no streams yet | streams open |
|---|---|---|---|---|---|
| 128 KiB, all 40 ms away | 172 | 302, 308, 305 | 242, 245, 240 | 255, 259, 253 | 193, 193, 193 |
| 1 MiB | 1,097 | 1,748, 1,746, 1,749 | 1,687, 1,683, 1,686 | 1,275, 1,283, 1,282 | 1,273, 1,519, 1,535 |
| 128 KiB, the field's lines and disks | 181 | 295, 291, 300 | 259, 276, 279 | 455, 305, 286 | 230, 223, 234 |
| 1 MiB | 1,106 | 1,779, 1,766, 1,775 | 1,743, 1,750, 1,744 | 1,316, 1,313, 1,323 | 1,410, 1,399, 1,762 |

A small save straight after 1 MiB takes 101 ms against 93, since the line is still busy. The second of two large saves gains less than the first, and unevenly. I guessed that the pace was
steered down by the last streams of the save before. It was the opposite.

## What it cost the neighbours

`bench.field neighbour` had a small save's p99 at 0.26 and 1.4 s beside large ones, where 0.3.0 had 0.11 and 0.12. A log of the pace showed it at 16 to 49 MB/s on a line of 2.5. The pace
takes the best of four peers' echoes from the last half second. A save now ends with three peers, so the fourth echo was an old one that showed no queue, and the rate grew until the router overflowed.
Now only an echo from the last round trip can raise the rate. Lowering it still takes four.

| Small saves' p99 in ms, with `--seconds 24` | Seed 54 | 55 | 57 | 59 | 61 | 63 |
|---|---|---|---|---|---|---|
| Before | 151 | 1,398 | 286 | 262 | 2,256 | 986 |
| After | 117 | 589 | 112 | 120 | 136 | 140 |

Two of the machines had other work during the first runs. The second save of 1 MiB now takes 1,243 ms. Seed 55 is not explained. Nor is one large save that took 36 s before the change, and did not in four repeats of its seed.

## Holders that restart

A holder loses its parts when it restarts. After four had, the attempt failed, and the next one had a new header, so the six that had committed were sent everything again: 2.0 times
their share in the simulator. Now a holder that comes back within 8 s gets its parts again under the same header, and the others get 1.0 times.

## Fast lines

An upload used 0.6 of a gigabit. The pace took the best of the last four echoes, which at that rate span 16 ms, and any pause of the sender made all four late.

| Share of an idle line, three runs | 100 Mbit/s | 300 | 1,000 |
|---|---|---|---|
| The last four | 0.89, 0.90, 0.91 | 0.71, 0.82, 0.84 | 0.58, 0.62, 0.63 |
| The best of the last 30 ms | 0.93, 0.94, 0.95 | 0.90, 0.89, 0.87 | 0.81, 0.83, 0.74 |

The longer filter reacts later, and at 20 and 100 Mbit/s three tests of the router's queue failed with it. So it applies only above 200 Mbit/s. What is still missing at a gigabit is
mostly the first second, in which the rate grows from 20 Mbit/s.

## An upload's memory

An upload of 1 GiB peaked at 204 to 214 MiB, against 186 to 203 for 0.3.0. A part's records were held twice while it waited, and `17c1fd4` holds them once. After it, 300 MB peaked at
139 and 132 MiB, against 138 and 137 for 0.3.0. That size was not measured the same way before, so the change has no figure of its own.
