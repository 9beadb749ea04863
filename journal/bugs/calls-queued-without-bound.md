# A program that outran its processor queued calls without bound (K64)

**Found by** [a trial of overload](slow-recovery-from-overload.md).

**Cause.** A device refused waiting calls only if their holders had said that they were overloaded.

**Fix.** While the process itself stays behind and its queue has grown for seven seconds, it also refuses those that have waited 5 s, until 1,024 are left. Nothing of them was sent.
Age alone would not do: on a slow machine it would fail a copy of a tree, whose queue is bounded anyway.

**Cost.** A program that starts thousands of calls over many seconds, and awaits none, now gets `OverloadedError` for some. One that starts them all at once only waits.

**Tests.** The last two of `tests/simulation/test_window.py`.
