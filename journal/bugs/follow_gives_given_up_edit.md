# `follow` gave a line that its own writer then dropped

**Found by** an independent tester of the protocol, with two lying servers.

**How it showed.** Seven acknowledged an append whose call was cancelled, and `follow` gave it. The writer's next append left it out.

**Cause.** A writer gave up its own attempt on four denials if it saw under three shares, because nobody had been told
"saved". But readers take seven acknowledgements for a save.

**Fix.** The writer still has a small attempt, so it sends that again and builds on it. A large one waits for more holders.

It still gives up an attempt that four holders refused for want of room. Otherwise a write that two took and five refused
would block the file, and its deletion, while three are away. That leaves one way to the same answer: two liars and two honest
holders refuse an edit, a third misses it, the liars show it to a watcher, and three of the five that took it go away. The writer's
answers are then the same as if only two had taken it, so no rule for the writer is both safe and live there.

**Cost.** Up to eight failed small attempts stay in memory until the file's next save.

**Test.** `test_a_writer_keeps_its_cancelled_edit_that_a_watch_has_given` in `tests/simulation/test_passed_over.py`.
