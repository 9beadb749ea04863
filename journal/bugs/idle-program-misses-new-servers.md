# An idle program stayed unavailable once all its servers had been replaced

**Found by** an independent tester of the core, and confirmed by a tester of the fixes to saving. Release 0.4.0 has it too.

**How it showed.** A program or a mount made no call while ten servers were replaced by ten others. Its device's folder had the new roster, and commands worked.
The program was unavailable, and the mount gave `EIO`, until they were restarted.

**Cause.** The folder's roster and addresses were read only on connecting. Later ones came only from servers, and none of those that the program knew was left.

**Fix.** After a poll has failed, a program takes what its folder has, as it would from a server.

**Cost.** Two small files are read for each failed poll.

**Test.** `tests/operations/test_addresses.py`: `test_an_idle_program_finds_the_servers_that_its_devices_folder_has_learnt_of`. Its first version published the new addresses before the servers had taken them, which reaches nobody.
