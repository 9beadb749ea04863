# `put --once NAME:1` over a rotten file hung

**Found by** an independent tester of the core, on real processes.

**Cause.** A small replacement keeps chunks on its cache's word, checks them beside its save, and sends them again if they have rotted. That second save was a new call, which waited for the first, since that was numbered 1.
It also took any later edit for a cure, although an append keeps the rotten chunk.

**Fix.** The second save belongs to the same call. After a later edit it checks the current version, and seals that again if it is still rotten, as a version that stands for its base.

**Left.** A process that is killed between the two saves leaves the file as unreadable as it found it, and a repeat under the same number says that it was applied. Checking before the write would add a round trip to every small replacement.

**Test.** `tests/simulation/test_rotten_files.py`: `test_a_replacement_that_kept_a_rotten_chunk_from_its_cache_sends_it_again`.
