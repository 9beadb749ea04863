# Sending a large save once

## The problem

A member's uplink carried 3.8 bytes for each byte of a large save, packets included. At 20 Mbit/s, 2 GB took 50 minutes, where one copy takes 14.
The limit is 1.016 for a sealed chunk, or about 1.07 with packets. Whatever the member does not send, volunteers must: nine shares, or 3.24.

*Field* figures are from `bench.field once`, on real processes. *Simulated* ones use the real transport and the field's lines, without loss. Each list is one figure for each run or seed.

## Options

11 MB at 20 Mbit/s, in turns in one field, on a crowded machine, with the first build of stripes:

| Design | Seconds | Member's bytes | Volunteers' bytes |
|---|---|---|---|
| Ten shares together | 17.8, 17.1, 16.9 | 3.8 | 0.14 |
| [Seven shares first](patches/seven-shares-first.patch) | 14.6, 14.0, 14.1 | 3.6 to 3.7 | 0.15 |
| **Stripes** | **10.6, 7.5, 6.4** | **1.7, 1.2, 1.2** | 3.2, 4.7, 4.7 |

Seven shares cannot go below 2.5, and a command that then ends leaves three holders to repair. The 4.7 was most likely that too: the command ended before the slowest holder had gathered everything.
An idle line now also sends what those lack, and later runs gave 3.6.

**Holders fetch; coders do not push.** A pushed part would be the coder's upload, so the device's commit, its quota and its resuming would each need a way to adopt it. It would also need an open port at the receiver.
Fetching costs the device nine more headers for each part, about 1%. In return, each holder's answer is its own word, and a gathered share is an ordinary part. The commit and the notice did not change.

Not built: cutting each part over four coders, which shortens the wait but hides which was slow. Nor stripes for saves under 1 MiB, where two more round trips would eat the gain at 20 Mbit/s.

## What each further rule gains

All simulated, unless it says otherwise.

| Rule | Without it | With it |
|---|---|---|
| Send shares until the line proves full. 5 MB at 1 Gbit/s, which takes 1.0 s directly | 2.4, 2.5, 1.6 s | 0.9, 0.9, 1.0 |
| One stripe at a time for a coder that is not yet measured. 20 MB, every server with 1 Mbit/s up; 29 s directly | 51, 58, 49 s | 33, 32, 33 |
| Coders keep below their lines (`headroom.py`). Another household's small saves beside 50 MB, median and p90; 113 and 124 ms beside ten shares | 132; 203 ms | 113; 126 |
| The device holds its rate at what the line has carried, and not a tenth above. Small saves on the same line, p90 and p99; 161 and 179 ms beside ten shares | 180; 275 ms | 156; 182 |

## What failed

- **Filling ten uplinks.** Pacing overshoots each time that it starts, and coders start all the time. The first build tripled the p99 of small saves, and they had been untouched by others' uploads.
- **Cutting a coder's rate at four late echoes.** On real processes every pause looked like a queue. By the third save most coders offered nothing, and it took 23 s, not 10. A queue must now also delay what was sent after it was first seen.
- **Taking the first queue for a full line.** In the field one hiccup started stripes on a gigabit line, and the steadied rate then kept it slow: 70 MB took up to 13 s. The rate must now have stopped rising for 0.3 s, and a new peak ends striping.
- **Short parts for the first 4 MiB**, which measured coders cheaply. A fast line's rate then rose more slowly: 90 MB took 5.7 to 8.1 s against 4.9 to 6.9. Only the first MiB is cut now. The price is that the thin servers above take 36 to 41 s, until they have learnt their lines.
- **A wrong guess:** that servers' pacing was unstable among peers. The benchmark had switched its delays on after the servers had met, so they took each other for near.

The model showed that a share which arrives late could turn an upload back to an earlier attempt. Its test then showed that an ordinary late part had always been able to, which cost a further attempt. `uploads.py` refuses both.

Two more faults came out in a later attempt to break it, both in the simulator:

- **Late shares were sent only when the line was idle.** Beside a longer save it never is. With three coders that swallowed stripes, 4 MB at 5 Mbit/s took 71 s and a second attempt, and now takes 31 s. With three at 50 kbit/s it took 77 s, and now 42.
  Sending overdue shares on a busy line did not help the second case (145 s), since a stripe that had not left was never overdue. It is now, once 12 MiB have overtaken it. Asking it to get a thirtieth of the line gave 36 s, but blamed good coders at 0.15 Mbit/s.
- **A late stripe replaced the part** that the device had meanwhile sent to its coder, which then refused the commit. The model's rule `no-replacing` was kept only for gathered shares.

**Each save chose its coders without regard to the stripes of other saves.** A change in the servers' timing ([the usual delay](votes-while-renewing.md)) took the case of three coders at 50 kbit/s from 47 s to 52, over its test's limit of 48. The last stripe took 17 s to arrive, behind one of the longer save for the same coder. Another coder was given up although it was good, since it had got a stripe of each save.
The choice now counts what other saves have yet to send to each coder. A save that is alone, or frugal, chooses as before. Seconds, simulated:

| Seed | 0 (the test's) | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Before | 51.7 | 43.0 | 40.4 | 44.7 | 48.0 | 49.6 | 46.4 | 46.8 | 46.3 |
| After | 34.2 | 40.4 | 35.4 | 47.3 | 44.4 | 40.0 | 45.7 | 47.8 | 41.9 |

Two seeds got worse, and are close to the limit. A coder's deadline still ignores the work that other saves have given it, so good coders are still given up at times.

## Result

On a quiet machine, in three alternating runs, each with a new grid whose servers have yet to learn their lines:

| Uplink, size | Seconds before | After | Member's bytes after | Volunteers' |
|---|---|---|---|---|
| 20 Mbit/s, 4 MB | 6.2, 6.4, 6.2 | 3.8, 3.6, 4.1 | 1.68, 1.60, 1.70 | 3.4 |
| 20 Mbit/s, 17 MB | 26.2, 26.1, 26.0 | 9.2, 9.2, 9.3 | 1.19, 1.18, 1.17 | 3.6 |
| 100 Mbit/s, 60 MB | 19.4, 18.7, 19.4 | 14.7, 14.2, 15.3 | 1.94, 1.77, 1.97 | 3.3 |

Small saves beside 21 MB in those runs, in ms. Each run had about 110 before and 40 after, since the large save ends sooner.

| From | Median before | After | p99 before | After |
|---|---|---|---|---|
| The same household | 159, 164, 162 | 189, 192, 165 | 295, 273, 247 | 227, 223, 243 |
| Another | 129, 130, 128 | 165, 177, 147 | 194, 194, 195 | 227, 205, 192 |

So with hard disks their median rose by about 30 ms. With flash it did not (139 to 131, and 109 to 109), though the other household's p99 went from 151 to 191. The likely cause is that disks now get their shares three times as fast.

Those runs came before the two cures for fast lines. With them, 17 MB took 9.6, 9.3 and 9.4 s, at 1.25, 1.21 and 1.26 bytes.
At 1 Gbit/s, on a crowded machine, 70 MB took 6.8 to 8.9 s in twelve saves, against 6.3 to 9.2 in six before.

## Open

- Saves of a few megabytes miss 1.5, since about 1 MB of shares leaves while the line is measured.
- Where lines jitter, coders back off and the device sends more itself. With a tenth of the field's packets late, 13 MB took 15 to 17 s at 2.2 to 2.7 bytes, where ten shares take 20.
  With three closed servers, in a field almost as starved, it was 1.9 to 2.1.
- The field's TCP is BBR. CUBIC on lossy lines between servers has not been tried.

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### When a device sends shares instead

| When | The device |
|---|---|
| The line is not yet known to be full, carries over 128 Mbit/s, or would gain less than a second or two | Sends shares |
| A holder has no open port, is overloaded, or has no traffic or under 2.4 Mbit/s to spare | Gives it no stripes. It still fetches from the others |
| A share cannot be fetched, is wrong, or is late | Sends that share. A coder that fails four holders is left out for 30 s, and twice as long each time |
