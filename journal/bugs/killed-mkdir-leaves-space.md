# A killed `mkdir` left its first version on two servers, and an early Ctrl-C printed a Python warning

**Found by:** the audit of an earlier release.

**The space** needed no fix. Since 0.4.0 the key waits in a note in the device's folder, and `tidy` deletes the file after a day. That was
tried once on ten real servers: eight were paused, `mkdir` was killed with two shares stored, and `tidy` freed them once the note was old.
`tests/cluster/test_resuming.py` has the same for an upload. Sooner would be wrong, since a note may be that of a command that is still running.

**The warning** came from a coroutine that the interrupt kept from starting. It is now closed. Test: `tests/members/test_interrupts.py`,
`test_an_interrupt_before_the_loop_runs_prints_no_warning`.
