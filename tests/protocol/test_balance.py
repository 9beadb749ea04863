import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.placement import RINGS, Group
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import View
from tests.protocol.test_placement import COOPERATIVE, servers


def founded(count, rings=RINGS, unequal=0.5, **options):
    rng = random.Random(count)
    entries = servers(count, capacity=lambda n: int(3e12 * rng.uniform(1 - unequal, 1 + unequal)), **options)
    return Roster(COOPERATIVE.key, 1, entries, rings=rings)


def holders(roster):
    return {group: roster.placement.preferred(group) for group in Group(0, 0).at(roster.placement.bits)}


def fills(roster):
    """Each disk's, when the grid is 80% full."""
    counts = Counter(server.key for preferred in holders(roster).values() for server in preferred)
    mean = counts.total() / sum(server.capacity_bytes for server in roster.placement.servers)
    return [0.8 * counts[server.key] / server.capacity_bytes / mean for server in roster.placement.servers]


@pytest.mark.parametrize("unequal", [0, 0.5])
@pytest.mark.parametrize("count", [40, 111, 225])
def test_disks_fill_to_within_five_points_of_the_mean(count, unequal):
    assert all(0.75 <= fill <= 0.85 for fill in fills(balanced(founded(count, unequal=unequal))))


def test_balancing_keeps_to_the_zones_and_leaves_every_council_as_it_was():
    plain = founded(100, zone=lambda n: f"zone {n % 5}")
    roster = balanced(plain)
    assert holders(roster).keys() == holders(plain).keys()
    for group, preferred in holders(roster).items():
        assert max(Counter(server.zone for server in preferred).values()) <= 3
        assert set(roster.placement.councillors(group)) == set(plain.placement.councillors(group))
    assert balanced(roster) == roster


def test_a_server_finds_the_groups_that_it_gains_and_not_those_that_it_sheds():
    roster = balanced(founded(120))
    layout = holders(roster)
    assert any(server.gains for server in roster.servers)
    for server in roster.servers:
        assert list(roster.placement.groups_of(server.key)) == [group for group in layout if server in layout[group]]


@pytest.mark.parametrize("change", ["admit", "revoke"])
def test_one_server_more_or_less_moves_little_besides_its_own_part(change):
    before = balanced(founded(200))
    newcomer = replace(servers(201)[-1], capacity_bytes=3 * 10**12)
    changes = {"servers": (*before.servers, newcomer)} if change == "admit" else {"revoked": (before.servers[7].key,)}
    after = balanced(before.amended(**changes))
    old, new = ({group: {s.key for s in ten} for group, ten in holders(one).items()} for one in (before, after))
    assert sum(len(new[group] - old[group]) for group in new) <= 2.5 * 10 * len(new) / 200
    assert all(0.74 <= fill <= 0.86 for fill in fills(after))
    assert after.continues(before)
    assert all(View.first(after, group) == View.first(before, group) for group in new)


def test_a_grid_with_one_ring_keeps_its_groups_and_its_founding_views_when_it_is_first_balanced():
    before = founded(60, rings=1)
    after = balanced(before.amended())
    assert after.placement.bits == before.placement.bits == 6
    assert all(View.first(after, group) == View.first(before, group) for group in holders(after))
    assert max(fills(after)) < max(fills(before))
