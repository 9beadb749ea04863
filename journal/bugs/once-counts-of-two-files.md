# A file with `once` counts of its own did not take over those of the file that it replaced

Found by a reading of the journal.

**How it showed.** After such a rename, a repeat of `till:1` was applied to the new file, and `till:2` was refused.

**Cause.** Names are hashed with each record's salt, so two records could not be merged.

**Fix.** A record keeps the salts of up to eight replaced files, and their counts, after its own. A name is looked up under each salt, its own
first, and its next edit moves it among the file's own. A salt is stored as an entry with the number 0, which 0.4.0 carries along.

**Weighed.** Taking the higher of two counts of one name would call the new file's next edit "repeated", and lose it. Keeping every inherited
entry would fill the record of a file that is often replaced, and refuse new names. So inherited entries give way.

**Left.** A header is bounded, so a name that makes no edit through nine such renames, or while 62 newer entries come, is forgotten. Its next
number then gives an error, unless it repeats number 1.

**A first layout was wrong.** It had the file's own entries first, and kept counts whose salt had gone. An independent tester of the fix showed that
55 renames filled the record, and that a name which a 0.4.0 device then added at the end was cut off, so that its repeat was applied twice.
Each salt now goes with its counts, and the file's own come last (`test_inherited_counts_do_not_pile_up_and_leave_the_end_to_the_files_own`).

A second tester then showed that a file which already had eight salts dropped the newest one. That now comes first
(`test_a_file_that_has_replaced_many_takes_over_the_counts_of_one_more`).

**Test.** `tests/simulation/test_replaced_files.py`: `test_a_file_with_counts_of_its_own_also_takes_over_those_of_the_one_that_it_replaces`,
until now an expected failure, and the two after it.
