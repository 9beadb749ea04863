# A restore filled a newer, shared directory

**Found by** an independent tester of names.

**Seen.** A private directory's files appeared in a shared one that had taken its name.

**Cause.** Any namesake passed for a copy that an earlier restore had made.

**Fix.** Such a copy now says what it was made from, in the entry's optional field `W`. Other namesakes go to the trash, and a shared one on the way to the path is refused.

**Cost.** A copy's row is longer by 17 bytes for each mark.

Reading the new code turned up two more leaks. A file got its old name before its old content, so that directory's readers could see what was saved elsewhere; it now gets the content first, unless it lies in a removed tree. And a copy was named while still empty; it is now named once it is whole.

**Test.** `versions/test_by_name.py::test_a_newer_shared_directory_is_not_filled`.
