# `get_mapper("alias:").clear()` removed nothing, and `pipe` refused an array

Both were found by independent testers of the clients.

**Cause.** fsspec clears a mapping by removing its directory, which is refused for an alias, and it ignores every failure. `pipe` took only bytes and files.

**Fix.** `clear` is wrapped: it removes what is in an alias, and raises what goes wrong. `rm("alias:")` is still refused, since that is what an empty variable makes of a path.
`pipe` takes anything that has a buffer, except an array of objects.

**Test.** `tests/members/test_fsspec_libraries.py`.
