# An edit's function hung if it edited its own file in another task

**Found by** an independent tester of the core, who saw it once with `asyncio.gather`.

**Cause.** The guard compared tasks, so it caught only a direct `await`. Behind an edit numbered 1, even that call waited before it reached the guard.

**Fix.** A context variable marks the file for as long as the function runs, and tasks and the blocking API's thread inherit it (`client/write/nesting.py`). It is checked before a call waits for anything.

**Cost.** A task that the function starts and does not await gets the error too, if it edits the file before the function has returned.

**Test.** `tests/simulation/test_own_versions.py`: `test_a_function_that_edits_its_own_file_in_another_task_gets_an_error`.
