# Servers aborted on releases of uvloop that were allowed

**Found by** a reviewer of release 0.6.0.

**How it showed.** With uvloop 0.22.1, several of 40 starting servers died of SIGABRT.

**Cause.** Before 0.23, uvloop closes a descriptor twice if `create_connection(sock=...)` is cancelled. Nothing ran the lowest allowed versions.

**Fix.** uvloop 0.23 is required. So is msgspec 0.23: 0.19 to 0.22 raise `UnicodeDecodeError` for bad UTF-8, which most readers of damaged files did not catch. miniupnpc 2.3.0 did not build, so its floor is 2.3.3.

**Cost.** One more step in CI.

**Test.** `make test-oldest-dependencies`
