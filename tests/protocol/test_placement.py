import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tenfold.format.crypto import Signer
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.placement import Group, Placement, bits_for, free_spot
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.view import View

COOPERATIVE = Signer(bytes(32))


def servers(count, zone=lambda n: "", capacity=lambda n: 1 << 40):
    return tuple(ServerEntry(n.to_bytes(32), f"host{n}:1", capacity(n), zone(n), spot=n) for n in range(count))


def layout(entries, bits=None):
    placement = Placement(entries, bits_for(len(entries)) if bits is None else bits)
    return {group: placement.preferred(group) for group in Group(0, 0).at(placement.bits)}


@pytest.mark.parametrize("count", [10, 11, 40, 111, 900])
def test_equal_servers_get_nearly_equal_parts_and_few_neighbours(count):
    placement = Placement(servers(count), bits_for(count))
    groups = Group(0, 0).at(placement.bits)
    parts = Counter(server.key for group in groups for server in placement.preferred(group))
    assert len(parts) == count
    assert max(parts.values()) <= 1.15 * 10 * len(groups) / count
    for key in list(parts)[:20]:
        assert len({server.key for group in placement.groups_of(key) for server in placement.council(group)}) <= 35


def test_a_servers_part_follows_its_capacity():
    rng = random.Random(0)
    entries = servers(300, capacity=lambda n: rng.choice((1, 2, 4)))
    parts = Counter(server.capacity_bytes for preferred in layout(entries).values() for server in preferred)
    sizes = Counter(server.capacity_bytes for server in entries)
    per_byte = [parts[size] / sizes[size] / size for size in sizes]
    assert max(per_byte) < 1.15 * min(per_byte)


@pytest.mark.parametrize(("zones", "most"), [(4, 3), (5, 3), (8, 3), (3, 4), (2, 5), (1, 10)])
def test_no_zone_holds_more_shares_than_it_must(zones, most):
    for preferred in layout(servers(60, zone=lambda n: f"zone {n % zones}")).values():
        assert len({server.key for server in preferred}) == 10
        assert max(Counter(server.zone for server in preferred).values()) <= most


def test_one_large_provider_does_not_crowd_out_households():
    for preferred in layout(servers(100, zone=lambda n: "provider" if n > 6 else "")).values():
        assert sum(server.zone == "provider" for server in preferred) == 3


@pytest.mark.parametrize("count", [20, 100, 500])
def test_a_new_server_only_takes_its_own_part(count):
    entries = servers(count + 1, zone=lambda n: f"zone {n % 7}")
    before, after = layout(entries[:-1]), layout(entries)
    arrivals = [server for group in before for server in set(after[group]) - set(before[group])]
    assert set(arrivals) == {entries[-1]}
    assert len(arrivals) <= 1.2 * 10 * len(before) / len(entries)


def test_splitting_the_groups_moves_little():
    entries = servers(129)
    coarse, fine = layout(entries, 7), layout(entries, 8)
    assert sum(len(set(fine[group]) - set(coarse[group.at(7)[0]])) for group in fine) < 0.04 * 10 * len(fine)


def test_a_server_finds_exactly_its_groups():
    rng = random.Random(1)
    entries = servers(70, zone=lambda n: rng.choice("aaaabbcd"), capacity=lambda n: rng.choice((1, 3, 20)))
    placement, preferred = Placement(entries, 7), layout(entries)
    for server in entries:
        assert list(placement.groups_of(server.key)) == [group for group in preferred if server in preferred[group]]


def test_a_retired_servers_spot_is_used_again():
    entries = list(servers(12))
    entries[4] = replace(entries[4], retired=True)
    assert free_spot(entries) == 4


def test_the_founding_view_outlasts_every_amendment():
    roster = Roster(COOPERATIVE.key, 1, servers(9))
    assert not roster.founded
    roster = roster.amended(servers=servers(20))
    first = {group: View.first(roster, group) for group in Group(0, 0).at(7)}
    for changed in servers(100), servers(100, capacity=lambda n: n + 1), servers(100)[80:]:
        earlier, roster = roster, roster.amended(servers=changed)
        assert roster.continues(earlier)
        assert {group: View.first(roster, group) for group in first} == first
    assert roster.placement.bits == 7


def test_a_roster_that_forgets_the_founders_is_refused():
    book = AddressBook(Roster(COOPERATIVE.key, 1, servers(10)))
    with pytest.raises(Refusal, match="amending"):
        book.take_roster(Roster(COOPERATIVE.key, 2, servers(11)).sign(COOPERATIVE))


def test_only_a_server_itself_or_a_roster_changes_its_address():
    mover, stranger = Signer(b"m" * 32), Signer(b"s" * 32)
    entry = ServerEntry(mover.key, "listed:1", 1, "", spot=10)
    book = AddressBook(Roster(COOPERATIVE.key, 1, (*servers(10), entry)))
    assert book.take_moves([Move.sign(mover, 5, "listed:1", "new:1")])
    assert not book.take_moves([Move.sign(mover, 4, "listed:1", "older:1")])
    assert not book.take_moves([replace(Move.sign(stranger, 6, "listed:1", "forged:1"), key=mover.key)])
    assert book.find(mover.key).address == "new:1"
    book.take_roster(book.roster.amended(servers=(*servers(10), replace(entry, address="set:1"))).sign(COOPERATIVE))
    assert book.find(mover.key).address == "set:1"
