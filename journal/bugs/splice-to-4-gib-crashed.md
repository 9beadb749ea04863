# An insertion that brought a file to exactly 4 GiB raised `struct.error`

**Found by** an independent tester, on real processes. The file was left unchanged.

**Cause.** The draft sealed its table of extents before it saw that the file was plain again and needed none. That one extent's length does not fit four bytes.

**Fix.** A plain layout is not sealed.

**Test.** `tests/simulation/test_splices.py`: `test_an_insertion_may_bring_a_file_to_the_largest_size`.
