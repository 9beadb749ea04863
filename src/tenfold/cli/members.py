"""The list of members, with what each stores."""

from contextlib import closing

from tenfold.admin.census import Census
from tenfold.cli.table import print_table
from tenfold.client.api.usage import usage_of
from tenfold.config.members import Member
from tenfold.config.units import show_size
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Identity


async def ask_usage(identity: Identity, book: AddressBook, members: list[Member]) -> dict[bytes, int]:
    """`identity` is the cooperative's or a server's."""
    with closing(Peers(Host(), identity, book.roster, book.roster_raw)) as peers, closing(Census(identity)) as census:
        peers.groups.book.take_moves(book.moves.values())
        await census.exchange_news(peers.groups.book)
        return await usage_of(peers, [member.key for member in members])


def print_members(members: list[Member], book: AddressBook, used: dict[bytes, int] | None) -> None:
    rows = [["MEMBER", "QUOTA", *(["USED"] if used else []), ""]]
    for member in members:
        sizes = [book.quota_of(member.key, member.quota_bytes), *([used[member.key]] if used else [])]
        rows.append([member.name, *map(show_size, sizes), "revoked" if member.key in book.roster.barred else ""])
    print_table(rows)
