# Why a small command takes 250 ms, and what would shorten it

The target is 150 ms on loopback, and is missed. This entry records the measurement, so that the next attempt starts from it.

## Where the time goes

Processor time in ms, the least of 15 runs on a busy machine, at `2fce7f21`:

| What | ms |
|---|---|
| Python, doing nothing | 13 |
| Python with only argparse, asyncio, msgspec, PyNaCl and uvloop: the limit | 81 |
| Importing all that `tenfold write` imports | 225 |
| `tenfold write CAP`; by a path; `tenfold get CAP` | 261; 263; 249 |

So the save itself is a seventh of the command. The imports are 603 modules, of which 332 are Tenfold's, and those take 55% of the importing time. Directories and history are 107 of them, and about a quarter of that time.

## Options

| Option | Gain | Verdict |
|---|---|---|
| Defer the single most costly import | At most 9 ms | There is no such import. Every module of the import graph was cut in turn. The largest saving that a command could do without was under 3 ms, because the directory modules all reach each other |
| Skip directories and history for a bare cap | About 55 ms, predicted | Members use paths, so this would mostly improve the benchmark |
| Load the trash, moves, `unshare` and history at their first use | Up to about 40 ms, predicted, also for paths | Possible once those modules no longer import each other in circles |
| Drop `statistics`, `tempfile` and other small library imports | About 10 ms, predicted | Worth doing with the row above |
| Hand the command to a process that is already running | Down to about 30 ms, predicted | The only option that reaches the target. It needs a resident process, which a device that uses only commands does not have |

The wrong guess was that a few heavy imports were to blame. Even all of the deferrals together would leave about 200 ms.

## A second look

We then listed which modules run any function during `tenfold write home:d/f`. Of the directory and history modules, 90 do not, and they take 13% of the importing time. But they are reached by over 100 imports from 26 modules that do run.
Moving all of those into functions would gain a tenth of the command, and hide what each module depends on. It was not done.

One trap: with `PYTHONDONTWRITEBYTECODE` set, each edited module is compiled at every start, and looks like a heavy import of 10 ms.

## Built and counted

Each option was then built, or stubbed where the table says so, and counted alone. The figures are millions of instructions of `tenfold write home:d/f FILE --offset 0` on ten local servers,
under `valgrind --tool=cachegrind --cache-sim=no` with `PYTHONHASHSEED=0`. They leave out the kernel, and repeat to about 0.1%.

The command took 890, at `0a2c6e53`. Python alone takes 32, and 329 with the libraries that the command needs. The target is about 530.
By processor time, a third goes to finding, reading and unmarshalling about 550 modules, a quarter to running Tenfold's (1,150 classes are made in all), a fifth to running the libraries', and 13% to the save.
Building the parser takes 0.3%, and the process already ends without teardown.

| Change | Gain | Verdict |
|---|---|---|
| Ten plain dataclasses become msgspec structs, which compile no methods | 21, 2.4% | Kept. The other ten are public or use what structs lack, such as `compare=False` |
| A decoder of messages is built at its first use. A device decodes no request | 10, 1.1% | Kept |
| No `tempfile` and `shutil`, which bring `bz2` and `lzma` | 7, 0.7% | Kept. Two imports had crept back, so `tests/members/test_command_start.py` now pins the list |
| `File`, `Directory`, `GridPath` and the trash import each operation where it begins: 46 modules fewer | 47, 5.5% | [Not kept](patches/import-operations-where-they-begin.patch); see below |
| Only the part of that in `cli/files.py` | 1, 0.2% | Too little |
| Make X25519 keys without loading the 14 modules of cryptography's `backend` (a stub) | 16, 1.8% | It needs a private interface of a library whose version has no upper bound |
| Compile Tenfold's patterns at their first use (a stub) | 12, 1.4% | It is spread over a dozen files |
| No `statistics` (a stub) | 6, 0.7% | It would replace a library's functions with our own |

The three that were kept leave 853. All of the table together would leave about 770, so no plain change reaches the target.

The largest option needs about 50 imports inside functions. They include the code that frees files and expires the trash, which a synced folder or a mount would first load hours after it started.
After an upgrade in place, that would be another release's code. Limited to what a user asks for by name, it saves only 22 modules.

One failed step: moving `import shutil` to the top of the function that uses it gained nothing, because that function runs in every process.

## Timed

`bench/commands.py --times 40` ran three builds in turn, three times, on four cores of a 32-core machine whose others were busy. So all are slower than the 250 ms above, and the first round was the most disturbed. Figures are ms, by round.

| Build | `write`: median | Its p99 | `get`: median | The libraries alone | `write`, in times those |
|---|---|---|---|---|---|
| `0a2c6e53` | 521, 365, 360 | 729, 474, 461 | 483, 326, 335 | 147, 103, 104 | 3.53, 3.54, 3.47 |
| `8b9f3485`, with the three changes | 388, 298, 315 | 455, 442, 494 | 377, 279, 311 | 114, 94, 98 | 3.40, 3.17, 3.22 |
| That, with the patch | 385, 307, 341 | 583, 429, 411 | 332, 316, 319 | 111, 102, 103 | 3.46, 3.01, 3.32 |

Against the libraries, `write` gained 4 to 10% and `get` 0 to 6%. The patch's gain is lost in the noise.
