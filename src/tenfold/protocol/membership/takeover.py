"""A successor's first roster: the one that the trustees have named, with every server's key replaced.

Later rosters are undone, but the grid may have acted on them. So it keeps what views and files need.
Groups stay split, features stay on, and a server that a thief has got into a view stays listed, as revoked.
A key that they gave a server stays listed too, and ends with the succession: views have its signatures.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property

import msgspec
from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.enrolment import AUTHORS, Enrolment, Inherited, enough_of
from tenfold.protocol.membership.keepers import MAX_SUCCESSIONS, Successions, first_serial
from tenfold.protocol.membership.merging import larger
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.prospects import short_councils
from tenfold.protocol.membership.roster import Roster, ServerEntry, ServerKeys
from tenfold.protocol.wire.features import FEATURES

UNDONE_KEYS = 4
"""So many of a server's are kept. Each renews its groups, and a thief must not fill the roster with them."""


class Estate(msgspec.Struct, frozen=True, dict=True):
    """What the servers have told a successor."""

    own_keys: Mapping[bytes, bytes] = {}
    addresses: Mapping[bytes, str] = {}
    """Where each server answered, in place of the moves that old keys have signed. Its own word may be a thief's."""
    registrars: frozenset[bytes] = frozenset()
    """Those that gave all their enrolments."""
    enrolments: Mapping[bytes, list[Enrolment]] = {}
    """As from `believed`."""
    undone: tuple[Roster, ...] = ()
    in_views: frozenset[bytes] = frozenset()
    bits: int = 0
    left: frozenset[bytes] = frozenset()
    keepers: tuple[bytes, ...] = ()
    """The former ones."""

    @cached_property
    def inherited(self) -> Inherited:
        return Inherited.of((own[-1] for own in self.enrolments.values()), self.keepers)

    def may_miss_members(self, base: Roster) -> bool:
        """Whether so many of some council were silent that an enrolment there may not have been heard of enough."""
        return any(enough_of(len(keys)) - len({*keys} - self.registrars) <= LIARS for keys in councils_of(base))

    def admitted_since(self, base: Roster) -> list[ServerEntry]:
        """The servers that only the undone rosters list, and that will be shut out."""
        later = {one.key: one for roster in self.undone for one in roster.placement.servers}
        return [one for key, one in later.items() if key not in base.by_key]

    def may_lose_files(self, base: Roster) -> bool:
        """Whether some group has been handed so far to those servers that too few of its holders would stay."""
        councils = (keys for roster in self.undone for keys in councils_of(roster))
        return any(sum(key not in base.by_key for key in keys[:TOTAL_SHARES]) > LIARS for keys in councils)

    def missed_under(self, base: Roster) -> list[ServerEntry]:
        """The servers without which some group could not save: silent, or with no own key and so to be shut out."""
        short = short_councils(base, self.own_keys, self.left).values()
        missed = {key for council in short for key in council.members if key not in self.own_keys or key in self.left}
        keyless = {server.key for server in base.servers if not (server.keys.own or server.key in self.own_keys)}
        for keys in councils_of(base):
            if len(lost := keyless.intersection(keys[:TOTAL_SHARES])) > TOTAL_SHARES - WRITE_QUORUM:
                missed |= lost
        return [server for server in base.servers if server.key in missed]


def councils_of(roster: Roster) -> Iterator[tuple[bytes, ...]]:
    return map(roster.placement.councillors, Group(0, 0).at(roster.placement.bits))


def with_key(server: ServerEntry, key: bytes, serial: int, own: bytes | None = None) -> ServerEntry:
    """With that key in force from that roster on."""
    later = server.keys.later if key == server.signing_key else (*server.keys.later, (serial, key))
    return replace(server, keys=ServerKeys(server.keys.term, later, own))


def first_roster(
    base: Roster, successions: Successions, estate: Estate, invited: Callable[[bytes], bytes], salt: bytes = b""
) -> Roster:
    """`invited` gives the key of a new invitation, for a server whose own key is not known."""
    serial, reaches = first_serial(successions[-1].term), base.reaches_so_far()
    claims = Counter([*estate.addresses.values(), *(server.address for server in base.servers)])

    def rekeyed(server: ServerEntry, own: bytes | None = None) -> ServerEntry:
        for roster in estate.undone if server.key in estate.in_views else ():
            for since, key in roster.by_key.get(server.key, server).keys.later[-UNDONE_KEYS:]:
                if (since, key) not in server.keys.later:
                    server = with_key(server, key, serial)
        return with_key(server, own or invited(server.key), serial, own)

    servers = []
    for server in base.servers:
        own, told = estate.own_keys.get(server.key, server.keys.own), estate.addresses.get(server.key, "")
        address = told if told and claims[told] == 1 else server.address
        servers.append(replace(rekeyed(server, own), address=address))
    strangers = {
        one.key: ServerEntry(one.key, "", 0, "", f"stranger {one.key[:8].hex()}", one.spot, retired=True)
        for roster in estate.undone
        for one in roster.servers
        if one.key in estate.in_views and one.key not in base.by_key
    }
    for roster in estate.undone:
        reaches = larger(reaches, roster.reaches_so_far())
    before = replace(
        base,
        serial=serial - 1,
        least_bits=max(base.placement.bits, estate.bits),
        reaches={key: reach for key, reach in reaches.items() if key in base.by_key or key in strangers},
        founders=tuple(base.founding.servers),
    )
    roster = before.amended(
        salt,
        servers=(*servers, *map(rekeyed, strangers.values())),
        revoked=(*base.revoked, *strangers),
        features=tuple(
            sorted({*base.features, *(FEATURES & {name for one in estate.undone for name in one.features})})
        ),
        successions=_with_rivals(successions, estate.undone),
        inherited=estate.inherited.digest,
        sections=before.sections | {AUTHORS: estate.inherited.root},
    )
    roster = replace(roster, ancestors=tuple(sorted(base.line)))
    return roster if roster.placement.bits == base.placement.bits else balanced(roster)


def in_place_of(unsent: Roster, first: Roster) -> Roster:
    """A first roster that is signed anew. It outranks the earlier one, which some silent server may have after all."""
    return replace(
        first,
        serial=unsent.serial + 1,
        ancestors=tuple(sorted(unsent.line)),
        servers=(*first.servers, *(one for one in unsent.servers if one.key not in first.by_key)),
        revoked=tuple(dict.fromkeys([*first.revoked, *unsent.revoked])),
        ends=unsent.ends | first.ends,
        reaches=larger(first.reaches, unsent.reaches),
    )


def _with_rivals(successions: Successions, undone: tuple[Roster, ...]) -> Successions:
    """A rival keeper's passes may be in the deeds of stored files."""
    first, last = successions[0], successions[-1]
    lists = successions, *(roster.successions for roster in undone if roster.successions[:1] == (first,))
    earlier = {one.digest: one for each in lists for one in each if one.term < last.term}
    if len(earlier) >= MAX_SUCCESSIONS:
        return successions
    return (*sorted(earlier.values(), key=lambda one: one.term), last)
