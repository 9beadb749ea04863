# A running program read a version older than its device's last save

**Found by** an independent tester of the core, on real processes, with all ten servers put back to a backup.

**Cause.** A process loaded a file's floor from `device.db` once, and never saw what other processes recorded.

**Fix.** Each read and each claim looks the floor up again.

**Cost.** One query of the local database for each.

**Test.** `tests/simulation/test_next_process.py`: `test_a_running_program_never_goes_below_a_save_by_another_process_of_its_device`.
