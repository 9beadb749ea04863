# A shut-out writer could forge a removed link's copy

A known issue (K39). The copy's key follows from the file's old one.

**Fix.** When the file has ended, a verdict records a digest of the copy. A restore takes only that content, from the copy's history if need be. Ending such a file reads the copy once more.

**Still open.** That writer can delete the copy or erase its history. A random key was not built: whoever ends the file must learn it from the register, which that writer could read too. That the copy outlasts `rm --final` is the promise to the link's owner.

**Test.** `versions/test_former_keys.py::test_a_removed_link_comes_back_whatever_a_shut_out_writer_does_to_its_copy`.
