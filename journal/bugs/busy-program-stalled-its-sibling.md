# A program that turned to other work stalled another program's edit

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** Two asyncio programs of one device appended to one file. When one blocked its loop between two calls, as `input()` does, the other's append waited 33 s and raised `OutcomeUnknownError`.

**Cause.** A process took its sibling's edits on its own loop at any time, and its own call could return while one was under way.

**Fix.** A program that runs its own loop takes an edit only during a save of its own to that file, and the last such save waits until the sibling has its answer. Mounts, synced folders and the blocking API have Tenfold's own loop, and take edits at any time as before.

**Not taken.** The asker could settle the edit itself, by looking for the attempt's tag in the next header. But the taker drops a tag from the list once it has seen it confirmed, and a mistake there would apply an edit twice.

**Cost.** Such a save can take one more save's time, and an edit beside an idle asyncio program needs a claim.

**Left.** A taker that is suspended, or whose other task blocks the loop during a save, still leaves the outcome unknown.

**Tests.** In `members/test_sibling_processes.py`: `test_a_program_that_may_block_takes_no_edit_between_its_calls` and the next.
