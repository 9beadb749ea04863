# UTF-16 text in a `.gz` file lacked its byte order mark

**Found by** an independent tester of the clients. fsspec could not read back what it had written.

**Cause.** Our wrapper of a compressor was never seekable, and Python's text wrapper then leaves the mark out.

**Fix.** It is as seekable as its compressor, so the bytes are those that a local file gets.

**Test.** `members/test_fsspec_saving.py::test_compressed_text_begins_with_its_byte_order_mark`.
