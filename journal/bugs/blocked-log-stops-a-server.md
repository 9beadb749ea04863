# A log that nobody read stopped the server

**Seen.** The event loop wrote the log itself. With standard error on a pipe that nobody reads, a process hung at its first 64 KiB of lines. Ctrl-S in a terminal, or a hung disk under the log, does the same.

**Options.** Making the descriptor non-blocking changes it for every program that shares it, and does nothing for a file. The standard library's `QueueListener` waits for ever when it is stopped,
and a thread that is stuck in `sys.stderr` holds a lock that Python needs at exit. So a daemon thread writes to the bare descriptor. Up to 4,096 lines wait, later ones are counted and dropped, and an exit waits 2 s for the rest.

**Cost.** A server that is killed can lose the lines of its last moment.

**Test.** `tests/operations/test_logs.py`; both hung before.
