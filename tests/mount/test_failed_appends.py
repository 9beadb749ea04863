"""The mount sends an append again only if it certainly was not applied."""

import contextlib
import errno
import os

import pytest

from tests.mount.mounting import needs_fuse

pytestmark = needs_fuse


def test_a_row_that_is_synced_while_the_servers_pause_is_there_at_most_once(make_grid, start_mount):
    servers = make_grid()
    servers.cli("alias", "create", "home")
    mount = start_mount(servers.home, "home:")
    ledger = os.open(mount / "ledger", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for row in b"id\n", b"1\n":
        os.write(ledger, row)
        os.fsync(ledger)
    servers.pause(*range(10))
    os.write(ledger, b"2\n")
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        os.fsync(ledger)
    servers.resume(*range(10))
    for call in os.fsync, os.close:
        with contextlib.suppress(OSError):
            call(ledger)
    servers.cli("append", "home:ledger", "-")
    assert servers.cli("get", "home:ledger").stdout in (b"id\n1\n", b"id\n1\n2\n")
