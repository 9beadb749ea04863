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
