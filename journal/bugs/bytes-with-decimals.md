# `truncate FILE 1500,000` cut the file to 1,500 bytes

**Found by** an independent tester of the clients.

**Cause.** A comma may stand for a decimal point in a size. The command refused a fraction of a byte only if it had a point and no unit.

**Fix.** `parse_size` refuses decimals without a prefix such as `k`, for every caller.

**Test.** `config/test_typed_input.py::test_bytes_have_no_decimals`.
