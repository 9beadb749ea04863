# A file that was made without history got it at its first whole save

**Found by** an outside check of the release, which ran the case `fixed/protocol/two-servers-keep-replaced-version`.

**How it showed.** After `create(data, history=False)` and `replace`, all ten servers kept the old content.

**Cause.** [The fix for K101](old-files-kept-no-history.md) gives history to any file that lacks it, and nothing told such a file from an old one.

**Fix.** The choice is in the new file's secret, which is 24 random bytes and 8 of their hash. Every writer has the secret, and no save by any release can lose it.
Nothing new is stored or sent. The secret keeps 192 bits, above the 128 that its signatures are good for, and an old file passes for such a one with a chance of 2^-64. `history --on` still works on it.

| Not taken | Why |
|---|---|
| A new section in the header | The formats were closed |
| A history section with 0 days | The file would be sealed for history, and servers would free its versions by another path than before |
| A note in the device folder | Other devices would not know |

**Left.** A file that 0.6.0 made with `history=False` is byte for byte an old file, and gets history. So does one that is made under a given `cap`.

**Tests.** `test_a_file_that_was_made_without_history_on_purpose_gets_none` and the two after it, in `tests/versions/test_first_overwrite.py`. Two tests that used `history=False` to make an old file now give a `cap` too.
