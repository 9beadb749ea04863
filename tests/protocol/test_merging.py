"""Joining two lines of rosters."""

import pytest
from msgspec.structs import replace

from tenfold.protocol.membership.merging import merged
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry


@pytest.mark.parametrize("swapped", [False, True])
def test_a_server_that_one_line_retired_keeps_the_certificates_that_it_signed_in_the_other(swapped):
    servers = tuple(ServerEntry(bytes([n]) * 32, f"host:{n}", 1 << 40, "", spot=n) for n in range(14))
    first = Roster(bytes(32), 1, servers)
    right = first.amended().amended().amended(revoked=(servers[13].key,))
    outdated = first.amended(servers=(replace(servers[0], retired=True), *servers[1:]))
    both = merged(*((outdated, right) if swapped else (right, outdated)), {}, b"")
    group = Group(both.placement.bits, 0)
    assert both.may_endorse(servers[0].key, group, right.serial)
    assert not both.may_endorse(servers[0].key, group, both.serial)
