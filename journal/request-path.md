# A server's way from a datagram to its reply

## The problem

At 33 saves a second, a server of 0.3.0 took 4.0 times the processor time of `bench/roofline/bare.py`, and a read took 4.9 times. The profile
was flat: 465 Python calls for a save, with two tasks, a future, a timer and a dozen closures. `perf` put 61% of the time in the interpreter
and under 4% in the signature.

## How it was measured

Runs of `compare.py` on a shared machine differ by a fifth, which is more than most of these changes gain. So `bench/roofline/side_by_side.py`
runs one grid's servers from several builds at once, and all get the same requests at the same moments. It repeats to about 2% for saves and 5% for reads.

It cannot measure saturation. There, the first build seemed as quick as one with a third less code: on a shared core the slower server gets
larger batches. `bench/one_server.py` does that job, two builds at a time on cores of their own, and its noise is about 15%.

## What each change gains

A server's µs for each operation at 33 a second, before and after, in two runs.

| Change | Save | Read |
|---|---|---|
| Spans, tilings and tagged hashes in C, which raises its own refusals; libsodium without its wrapper (`1387fad`) | 2,300 to 2,189; 2,233 to 2,153 | 1,081 to 1,179; 1,239 to 1,241 |
| A request is carried out as it is read; one pool; no reply is made for a notice (`d4382f4`) | 2,189 to 2,110; 2,153 to 2,081 | 1,179 to 1,052; 1,241 to 1,190 |
| Rules without generators, and one timer for all notices (`13f15ef`) | 2,067 to 1,994; 2,377 to 2,338 | 1,242 to 1,180; 1,010 to 961 |
| A quota's limit is worked out only for growth (`90f13a1`) | 2,060 to 1,994; 2,298 to 2,338 | Not on its path, so this is the noise: 1,237 to 1,180; 971 to 961 |
| The reply leaves from the log's sync, with no task or future (`9e8ced0`) | 1,761 to 1,674; 1,643 to 1,562 | 958 to 940; 969 to 1,023 |

Handlers are still coroutines, so there is one path for requests that wait and for those that do not. `run_now` steps one once, and makes a task only
if it suspends. Plain functions would have needed a second form of each handler for a missing base, a cold file or a full log. The price is that a
handler has no current task until it first suspends, so only the requests about files are started that way.

The wait for the disk moved from four handlers into `connection.py`, where none can forget it.

One thing broke. A request's wait had been measured as its task began. Without the task, requests on streams seemed never to wait, which would
have hidden an overload. The listener now counts from the start of the loop's turn.

## Tried and dropped

| | Gain | Why not |
|---|---|---|
| A short way round the rules, for a version that follows the saved one (`01769c9`) | Saves 1,674 to 1,693; 1,562 to 1,573. Flat out 258 to 258; 210 to 264; 294 to 262; 222 to 214 | Nothing, for rules written twice |
| A stream's short replies pass the uplink's queue (`e6f990c`) | Flat out 334 to 348; 298 to 342; 294 to 240; 256 to 226 | Noise |
| Notices are left unread until the next request, or for 250 ms | 1,678 to 1,640; 1,794 to 1,774 | It puts their work in front of the next save. Ignoring them altogether gives only 1,586 and 1,679 |
| Huge pages for the heap | 1,735 to 1,695 | 2%, and a local grid's servers would stop sharing memory |

I expected the short way to gain a tenth, since it skips some twenty calls. But it is code touched for the first time that costs 3 µs a call.
The rules call the same few functions again and again, and `with_copy` with all beneath it takes 19 µs. For the same reason the count of calls overstates
what is left.

## Where it stands

With the store's and the background's changes of the same days. Runs alternate, and each has two rounds of
`compare.py --rows paced_save paced_read saturated_save --files 8 --depth 12 --settle 5 --seconds 5 --count 1500`.

| A server's µs, and the ratio to bare | 0.3.0 | `5c08054` | Target |
|---|---|---|---|
| A save at 33 a second | 1,998 (4.1); 2,321 (4.0) | 1,473 (2.4); 1,617 (3.2) | 1.5: missed |
| A save, saturated | 740 (5.1); 802 (4.9) | 609 (3.5); 454 (2.6) | 1.5: missed |
| A read at 33 a second | 1,045 (5.9); 1,072 (4.7) | 937 (4.3); 742 (4.1) | 2: missed |
| Writes a second, `one_server.py --size 64M --writes 5000` | 2,789; 2,686; 2,788 | 3,721; 3,354; 3,575 | 3,600: met in one run of three |

In a profile of the read's row, only 44% was the reads. Cleaning took 27%, a checkpoint 15% and scrubbing 4%, all left over from the writes before it.

Medians of the parts of a cold save, when it took 1,626 µs and bare about 590. The timers add some 60 to the first rows.

| | µs |
|---|---|
| Receiving, decrypting, decoding, admitting, waiting for the log | 200 |
| Parsing the header; its signature | 57; 101 |
| The rules, the quota and both roots | 118 |
| The rest of `Writes.write`: loading, standing, turns, the acknowledgement | 88 |
| `Store.save` | 149 |
| The reply | 80 |
| The notice | 160 |
| Background work | 119 |
| What remains: the log's write and sync, the key note, and waking twice | about 550 |

A target of 1.5 is 885 µs. The signature and the last four rows already come to more, so it cannot be met by shortening
this path while a save has a notice and a key note. No one function above the store takes a tenth of the gap. What is untried is a
server's whole small write in C, which would put the rules there too. A read is alike: about 75 µs to decrypt and deliver, 90 to decode and admit, 48 for the report,
227 more where it has a chunk, and the reply.
