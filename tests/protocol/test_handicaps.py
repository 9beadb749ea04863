"""Handicapped servers get at most three of a group's slots, wherever zones and numbers allow that."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.handicaps import CLOSED, best_ten, marked
from tenfold.protocol.membership.placement import RINGS, Group
from tenfold.protocol.membership.roster import Roster
from tests.protocol.test_placement import servers


def rosters(count, closed, **options):
    """Before and after so many are marked."""
    before = balanced(Roster(bytes(32), 1, servers(count, **options), rings=RINGS))
    keys = random.Random(count).sample(list(before.by_key), closed) if isinstance(closed, int) else closed
    return before, balanced(replace(before, servers=marked(before.servers, CLOSED, keys)))


def tens(roster):
    return [roster.placement.preferred(group) for group in Group(0, 0).at(roster.placement.bits)]


def handicapped(ten):
    return sum(bool(server.handicaps) for server in ten)


@pytest.mark.parametrize(("count", "closed"), [(11, 4), (20, 6), (20, 13), (30, 9), (100, 20), (200, 60)])
def test_seven_of_every_ten_are_open_and_like_disks_fill_alike(count, closed):
    before, after = rosters(count, closed)
    assert max(map(handicapped, tens(after))) == 3
    slots = Counter(server.key for ten in tens(after) for server in ten)
    for kind in (), (CLOSED,):
        like = [slots[server.key] for server in after.servers if server.handicaps == kind]
        assert min(like) > 0 and max(like) - min(like) <= 2
    moved = sum(
        len({s.key for s in new} - {s.key for s in old}) for old, new in zip(tens(before), tens(after), strict=True)
    )
    needed = sum(max(0, handicapped(after.by_key[server.key] for server in ten) - 3) for ten in tens(before))
    assert 0 < needed <= moved <= 4 * needed


@pytest.mark.parametrize(("count", "closed", "expected"), [(10, 6, 6), (12, 7, 5), (20, 19, 9), (15, 15, 10)])
def test_with_too_few_open_servers_closed_ones_make_up_the_ten(count, closed, expected):
    assert {(len(ten), handicapped(ten)) for ten in tens(rosters(count, closed)[1])} == {(10, expected)}


def test_zones_count_first():
    closed = [n.to_bytes(32) for n in range(10, 20)]
    _, after = rosters(20, closed, zone=lambda n: f"provider {n % 2}" if n < 10 else "")
    assert {(handicapped(ten), max(Counter(s.zone or s.key for s in ten).values())) for ten in tens(after)} == {(4, 3)}


@pytest.mark.parametrize(("zones", "most"), [(5, 3), (3, 4), (1, 10)])
def test_both_limits_hold_together(zones, most):
    for ten in tens(rosters(40, 12, zone=lambda n: f"zone {n % zones}")[1]):
        assert handicapped(ten) <= 3 and max(Counter(server.zone for server in ten).values()) <= most


def test_a_release_that_ignores_the_mark_finds_the_same_councils_and_the_same_ten():
    before, after = rosters(60, 18)
    unaware = replace(after, servers=marked(after.servers, CLOSED, ()))
    for group in Group(0, 0).at(after.placement.bits):
        assert unaware.placement.councillors(group) == after.placement.councillors(group)
        assert {*before.placement.councillors(group)} == {*after.placement.councillors(group)}


def test_handicaps_of_different_kinds_share_one_limit():
    before, after = rosters(20, 4)
    far = [server.key for server in after.servers if not server.handicaps][:4]
    assert max(map(handicapped, tens(balanced(replace(before, servers=marked(after.servers, "far", far)))))) == 3


@pytest.mark.parametrize(
    ("closed", "expected"), [([0, 1, 2, 8, 9], [10, 11]), ([0, 1, 8, 9], [8, 10]), (range(11), [11, 8])]
)
def test_stand_ins_keep_to_the_limit_if_they_can(closed, expected):
    council = marked(servers(12), CLOSED, [n.to_bytes(32) for n in closed])
    assert [server.spot for server in best_ten(council[:8], council[8:])] == [*range(8), *expected]
