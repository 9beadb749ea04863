"""From which generation on eight must sign. It never falls below one in which four may have signed."""

from msgspec.structs import replace

from tenfold.protocol.membership.certificates import endorsers
from tenfold.protocol.membership.merging import merged
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.features import PROTOCOL_6

SERVERS = tuple(ServerEntry(bytes([n]) * 32, "", 1 << 40, "", spot=n << 8) for n in range(10))
ON = (PROTOCOL_6,)
UNFOUNDED = Roster(bytes(32), 0, ())
OLD = UNFOUNDED.amended(servers=SERVERS).amended()


def test_a_new_grid_needs_eight_from_the_start_and_never_renews_for_that():
    roster = UNFOUNDED.amended(servers=SERVERS, features=ON).amended()
    assert (endorsers(roster, 0), roster.generation(Group(0, 0))) == (8, 0)


def test_an_upgraded_grid_needs_eight_from_the_roster_that_switches_the_feature_on():
    roster = OLD.amended(features=ON).amended().amended(sections={})
    assert [endorsers(roster, generation) for generation in (0, 2, 3, 5)] == [4, 4, 8, 8]
    assert (OLD.generation(Group(0, 0)), roster.generation(Group(0, 0))) == (0, 3)


def test_four_stay_enough_if_an_older_release_has_switched_the_feature_on():
    roster = replace(OLD.amended(), features=ON)
    assert (endorsers(roster, 3), roster.amended().eight_sign_from) == (4, 4)


def test_a_merge_keeps_the_certificates_of_a_line_that_lacked_the_feature():
    on, off = OLD.amended(features=ON), OLD.amended().amended()
    assert merged(on, off, {}, b"").eight_sign_from == merged(off, on, {}, b"").eight_sign_from == 5
    assert merged(on.amended(b"a"), on.amended(b"b"), {}, b"").eight_sign_from == 3
