# A member could push out others' streams and half-sent requests

**Found by** a review of the project's documents and journal.

**Cause.** When streams or memory ran out, the oldest went, whoever it belonged to.

**Fix.** Whoever has the most makes way.

**Cost.** A little bookkeeping for each request that arrives in pieces. It was not timed.

**Test.** The last two in `tests/cluster/test_strangers.py`
