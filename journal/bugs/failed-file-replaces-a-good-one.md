# On a mount, a file whose save failed replaced a good one

**Found by** an independent tester of the connectors. A shell ignores a failed `close`. `ln -f draft doc` then passed, and so did `mv doc old; mv draft doc`.

**Cause.** Only a rename over an existing name was refused, and the mark was on one name. We also found that any open cleared it, so `sync draft; mv draft doc` passed.

**Fix.** The mark is on the file, refuses every new name, and ends only at an open for writing or a save. Refusing just names that were lately vacated would be a guess.

**Cost.** To put such a file aside takes a `touch` first, as the mount says.

**Test.** `mount/test_written_anew.py::test_a_file_whose_save_failed_gets_no_other_name_until_it_is_opened_for_writing`.
