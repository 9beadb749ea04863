# A half-written file could replace a good one, in two ways

An independent tester of the clients read both in the code. Tests confirmed them.

**fsspec, in an `ExitStack`.** If a writer on top of a file failed as it closed, the file was saved without its end. A file is spared by looking for an exception
that is being handled, and an `ExitStack` calls the next exit outside the handler. The exits of files, compressors, text wrappers and `OpenFile` now go by their argument too.
A text wrapper that the program adds itself still cannot be asked.

**The mount, short of memory.** A file whose save failed must not be renamed over another. The mark was kept on a node that was dropped when the kernel forgot it.
Such a node now stays, with the directories above it.

**Tests.** `tests/members/test_fsspec_libraries.py`: `test_a_file_is_not_saved_if_a_writer_on_top_fails_to_finish`. `tests/mount/test_open_files.py`:
`test_a_file_whose_save_failed_replaces_no_other_even_after_the_kernel_has_forgotten_it`.
