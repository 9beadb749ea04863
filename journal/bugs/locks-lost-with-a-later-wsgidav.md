# After `pip install -U wsgidav`, a granted lock stopped nobody

**How it showed.** With 4.5, `LOCK` of a new name in its decomposed form was granted, and a `PUT` of the composed form with no token got 204. A `MOVE` to `why?` got 400.

**Cause.** [The earlier fix](webdav-breaks-with-wsgidav-4-5.md) was a bound in an extra, and pip forgets that once it has installed the extra.

**Fix.** `tenfold webdav` checks the release before it imports anything else of WsgiDAV, and the connector has moved to 4.5.

| Change in 4.5 | Here |
|---|---|
| It makes the lock's key for a missing name itself, in `LOCK`, `PUT`, `MKCOL`, `MOVE` and `COPY` | The lock manager normalizes its keys, so no handler needs to |
| It parses `Destination` before it unquotes, and refuses zero bytes | Hiding `?` behind a zero byte is deleted |
| It keeps a second copy of the name of the pages' styles, and took ours for another share | Both are set |
| `If-Modified-Since` of the same second gives 304 | The time is moved back by a second, since a file can be saved twice in one |
| `MOVE` or `COPY` onto the top gets 403 instead of 409 | Kept, and the test changed. The other overlaps get 403 too |

**The option that lost** was to run on later releases without locks. Conditions and destinations rest on the same insides, and nothing else needs WsgiDAV in this environment.

**Tests.** The end of `tests/mount/test_webdav_conditions.py`.
