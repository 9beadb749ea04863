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

**Tests.** `test_so_they_do_when_a_few_devices_flood_the_files_that_they_share` in `tests/simulation/test_overload.py`, and the last of `tests/net/test_sockets.py`.
