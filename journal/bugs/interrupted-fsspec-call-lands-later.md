# An interrupted fsspec call overwrote a later save

**Found by** an independent tester of the clients.

**How it showed.** Ctrl-C ended `fs.put`. The program then saved one of its files and read that back. Seconds later the file had the interrupted call's content.

**Cause.** fsspec's `sync` stops waiting, but leaves the coroutine running. Cancelling that alone is not enough, since fsspec starts a task for each file and does not pass a cancellation on.

**Fix.** The blocking methods that change something cancel their task when the caller leaves, as the Python API's do. A call on many files cancels its files' tasks when it ends, which also covers `timeout` and async callers.

A second tester found the same through `fsspec.generic` and its `rsync`, which await our coroutines under their own `sync`. Those calls are now cancelled too.

**The first call.** A generic call that is the program's first use of a grid is already waiting when this package is loaded, so nothing of ours sees it end. It is now refused if it would change something, and works when repeated. `rsync` lists the target first, and so is not affected.
Having a later save cancel it would not do, since it may still be fetching its source. The test is `test_a_generic_change_that_could_not_be_stopped_is_refused`.

**Cost.** An interrupted call on many files can print that a coroutine was never awaited, since fsspec makes them all beforehand.

**Test.** `test_an_interrupted_call_does_not_save_later`.

**The adaptation of `fsspec.generic` did harm,** as another tester found. Its stand-in for `sync` named a parameter `method`, so HTTP's `put(method="put")` raised `TypeError`. It now has fsspec's own names. The test is `test_other_file_systems_calls_keep_their_options`.
