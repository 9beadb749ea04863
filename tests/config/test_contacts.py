"""Which servers a code names."""

from msgspec.structs import replace

from tenfold.config.cooperative import Cooperative
from tenfold.config.invitations import Invitation
from tenfold.protocol.membership.addresses import AddressBook
from tests.keepers.test_commands import run  # noqa: F401


def test_every_code_has_the_server_that_is_listed_by_name_since_a_name_can_follow_it(run, tmp_path):  # noqa: F811
    run("coop", "invite", "Ida")
    with Cooperative.open(tmp_path / "cooperative") as keeper:
        keys, roster = keeper.member_invitation("Ida").keys, keeper.roster
    for named in roster.servers:
        servers = tuple(replace(one, address="barn.example:7310") if one is named else one for one in roster.servers)
        code = Invitation.for_member(keys, AddressBook(replace(roster, servers=servers)))
        assert "barn.example:7310" in dict(code.contacts).values()
