# After a flood, calls took minutes, and errors said that holders were away

**Found by** an independent trial: 500 saves a second for 30 s, on ten servers that share one core. The longest call took 95 to 114 s, and 65 to 78 with 0.5.0.
[The earlier cure](../overload-at-the-device.md) had been tried only with 32 devices or more, and in the simulator's tests each had files of its own.

**Causes.**

1. An edit that waited for the device's window already fetched its chunks, or asked all ten holders for the version. Most of those edits were refused later, or found another version.
2. A server called itself overloaded only if 24 devices were waiting. With fewer, no device ever refused a call or knew why one had failed.
3. The window did not count a late claim, since a server may park one. And once no operation had ended for 3 s, it let in ten a second, in case they were waiting for each other. Claims then timed out in the queue and were repeated.
4. Late replies look like losses, so devices moved to streams. A server did not see how long a stream's bytes had lain unread, and stopped saying that it was overloaded.

**Fix.** Edits that wait ask for nothing. Replies say "overloaded" however few devices wait, although only a crowd is refused. A claim is late until its server says that it has it. The kernel says how long a stream has waited.
Where no server refuses, a device does once its queue of calls has grown for seven seconds in a row. A caller that fans out, or starts a thousand calls at once, only waits.

Simulated devices share 100 files, and offer three times the capacity for 30 s. One seed each; cells are seconds until drained; versions a second, of about 22:

| Step, on top of the one before | 8 devices | 20 | 40, on 60 files |
|---|---|---|---|
| Before | 120; 12.4 | 145; 12.7 | 5.8; 13.3 |
| Waiting edits ask for nothing | 40; 19.5 | | |
| Claims can be late | 69; 19.5 | | |
| Servers tell a few devices too, which refuse | 7.0; 19.9 | 333; 16.6 | 7.6; 19.8 |
| That word shrinks the window to two, and a window that stands still is not widened | 3.5; 20.4 | 8.0; 21.0 | 8.2; 19.9 |
| Instead it only makes the window grow slowly | **3.7; 20.3** | **5.0; 20.9** | **7.5; 19.8** |

The last step is for real processes, where a window of two served 56 edits a second and the slow growth 134. It also ends most of the earlier cure's cost: 180 simulated appends to servers that say "overloaded" but answer promptly took over 10 s, and now take 1.

On real processes, on a loaded machine, with eight devices and 200 files, the queues had drained 52 s after the flood. The longest call took 72 s, and none of 4,573 errors said "overloaded".
With the table's steps that was 8 and 29 s in two runs, which showed the fourth cause. With that mended it was 10 and 25 s: devices that hold back keep the servers' queues at 30 ms, so the servers take their word back.
A device now remembers the word for as long as its own queue lasts.

Those steps refused a call after 2.5 s, which a short peak can reach. Where no server refuses, that is now 5 s. The table's cases then drain in 6.1, 10.5 and 7.5 s.

## A device that is itself short of processor time

Ten devices in one process offered 400 saves a second, to servers with no limit on their cores. The process fell seconds behind, and its windows stayed open, since its own lateness counts against nobody.
And any answer after a probe counted as the end of an outage, after which probes need no credit. So it sent 15,000 a second. One run each, on a loaded machine:

| Step | Most operations under way on one device | Drained after |
|---|---|---|
| Before | 861 | Not within 130 s |
| Only a silence of twice a reply's time is an outage | 311 | Not within 60 s |
| A process that stays behind narrows its windows, to eight at least | 42 | 56 s, and about 1% failed |

The first step alone cuts the datagrams for 1,000 requests to a simulated slow server from 26,400 to 2,878. A program that outruns its own processor is still not refused, so it takes as long as its work does.

## On a quiet machine

`python -m bench.overload`, before all of this and after, in turn, three times each:

| Devices | Offered | Served, of capacity: before | After | Drained after, s: before | After |
|---|---|---|---|---|---|
| 60, with `--files 10` | 3 times | 0.93, 1.22, 0.94 | 0.80, 0.97, 0.91 | 9.3, 6.9, 8.8 | 3.8, 9.2, 7.0 |
| | 10 times | 1.21, 1.69, 1.32 | 0.82, 1.01, 1.11 | 10.0, 20.3, 5.1 | 5.3, 8.8, 5.9 |
| 8, with `--processes 2 --files 50 --reads 0` | 5 times | 0.72, 0.81, 0.69 | 0.89, 0.87, 0.87 | 25.2, 22.7, 25.4 | 5.6, 5.5, 5.7 |

**Costs.** Sixty devices at ten times get a fifth to a third fewer operations through, and the cause has not been traced. The eight devices had every edit saved before, within about half a minute, and now over half are refused.
So is much of a program that starts thousands of edits over many seconds and awaits none. One that awaits `drain()` was refused too at first, so that now also waits for the window.

**Tests.** `test_so_they_do_when_a_few_devices_flood_the_files_that_they_share` in `tests/simulation/test_overload.py` and `test_nor_is_one_that_awaits_only_drain` beside it,
`test_but_while_it_stays_behind_it_starts_no_more` in `test_window.py`, and the last of `tests/net/test_sockets.py` and `test_recovery.py`.
