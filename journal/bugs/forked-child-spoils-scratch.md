# A forked child that ended damaged the file that its parent was writing

**Found by** the fixer of the connectors, while trying [the fix to ZIP archives](archives-that-fsspec-finishes-late.md), which had extended it to mode `a`.

**How it showed.** A program had over 1 MiB in an open fsspec `w` file or archive, forked, and wrote on. The child ended by `sys.exit`. The parent's `close` succeeded, and saved wrong bytes.
`multiprocessing` did not show it, since its children run no finalizers.

**Cause.** Both share the scratch file. The child flushed its copy of the buffer, and of an archive's index, over what the parent had written since.

**Fix.** A scratch file on disk refuses any process but the one that made it. The child could never have saved it.

**Test.** `test_a_forked_child_that_ends_does_not_spoil_its_parents_file`, and the like for archives.
