"""The cooperative's folder: its key, its roster and its list of members. Nothing here uses the network."""

import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from tenfold.config.invitations import Invitation
from tenfold.config.keys import ROSTER_FILE, Keys, read_roster
from tenfold.config.members import Applicant, Member, Members, read_members, without_mail, write_members
from tenfold.config.moves import read_book, write_moves
from tenfold.config.private import locked, make_folder, make_private_folder, write_private
from tenfold.config.records import damaged, read_record, write_record
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.authors import make_badge
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.crypto import KEY_BYTES, Signer, tagged_hash
from tenfold.format.deed import Pass, Role
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.handicaps import CLOSED, marked
from tenfold.protocol.membership.merging import merged, parted_at
from tenfold.protocol.membership.placement import RINGS, free_spot
from tenfold.protocol.membership.roster import Identity, Key, Roster, ServerEntry
from tenfold.protocol.wire.features import FEATURES
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

KEY_FILE = "cooperative-key.json"
MEMBERS_FILE = "members.json"
EARLIER_FOLDER = "earlier"
EARLIER_ROSTERS = 100
"""They show `catch_up` which of two copies has changed something."""
MAX_ROSTER_BYTES = MAX_FRAME_BYTES * 7 // 8
"""The rest of a message is for changes of address."""
_KEPT_BYTES = MAX_FRAME_BYTES // 8


class Offer(msgspec.Struct, frozen=True):
    """A server that a volunteer offers."""

    name: str
    address: str
    capacity_bytes: int
    zone: str
    contact: str = ""


class _Secret(msgspec.Struct):
    seed: Key


class Cooperative:
    """Each change is on disk before the method returns."""

    def __init__(self, path: Path, signer: Signer, roster: Roster, raw: bytes, members: list[Member]) -> None:
        self.path = path
        self.roster = roster
        self.roster_raw = raw
        self.members = Members(members)
        self.book = read_book(path, roster, raw)
        self._signer = signer

    @classmethod
    def found(cls, path: Path, offers: Sequence[Offer], rings: int = RINGS) -> Self:
        if len(offers) < TOTAL_SHARES:
            raise BadInputError(f"a grid needs at least {TOTAL_SHARES} servers, not {len(offers)}")
        signer = Signer(os.urandom(KEY_BYTES))
        cooperative = cls(path, signer, Roster(signer.key, 0, (), rings=rings), b"", [])
        servers = cooperative._with_offers(offers)
        make_private_folder(path)
        with locked(path):
            if (path / KEY_FILE).exists():
                raise BadInputError(f"{path} already holds a cooperative; its key was left as it is")
            cooperative._issue(servers=servers, features=tuple(sorted(FEATURES)))
            cooperative._keep_members([])
            write_record(path / KEY_FILE, _Secret(signer.seed))
        return cooperative

    @classmethod
    @contextmanager
    def open(cls, path: Path) -> Iterator[Self]:
        if not (path / KEY_FILE).exists():
            raise BadInputError(f"{path} is not a cooperative's folder; name one with --dir")
        with locked(path):
            signer = Signer(read_record(path / KEY_FILE, _Secret).seed)
            roster, raw = read_roster(path / ROSTER_FILE, signer.key)
            yield cls(path, signer, roster, raw, read_members(path / MEMBERS_FILE))

    def learn(self, moves: Iterable[Move]) -> None:
        """What servers have signed of where they are. Invitations and the next roster go by it."""
        if self.book.take_moves(moves):
            with suppress(OSError):  # A read-only copy of the folder can still print codes.
                write_moves(self.path, self.book.moves.values())

    def refresh(self) -> None:
        """Signs a roster that only notes which servers are closed, as every roster does."""
        if self._with_closed(self.roster.servers) == self.roster.servers:
            raise RefusedError(f"nothing was changed: roster {self.roster.serial} already has all that servers report")
        self._issue()

    def admit(self, offers: Sequence[Offer]) -> None:
        self._issue(servers=self._with_offers(offers))

    def server(self, name: str) -> ServerEntry:
        for server in self.roster.servers:
            if server.name.casefold() == name.casefold():
                return server
        raise BadInputError(f"the roster has no server named {name!r}")

    def server_invitation(self, name: str) -> Invitation:
        return Invitation.for_server(self._keys(Role.SERVER, self.server(name).name), self.book)

    def change_servers(self, changed: Sequence[ServerEntry], revoked: Sequence[bytes] = ()) -> None:
        by_key = self.roster.by_key | {server.key: server for server in changed}
        servers = tuple(by_key.values())
        _check_distinct(servers)
        if sum(not server.retired for server in servers) < TOTAL_SHARES:
            raise BadInputError(f"that would leave fewer than {TOTAL_SHARES} servers; admit another one first")
        self._issue(servers=servers, revoked=tuple(dict.fromkeys([*self.roster.revoked, *revoked])))

    def recall(self, name: str) -> None:
        """Let a revoked server connect again. It stays retired, so its key signs for no later generation."""
        server = self.server(name)
        if server.key not in self.roster.barred:
            raise BadInputError(f"{server.name!r} was not retired with --gone, so it can run as it is")
        self._issue(revoked=tuple(key for key in self.roster.revoked if key != server.key))

    def invite(self, name: str, quota_bytes: int) -> Invitation:
        self.invite_all([Applicant(name, quota_bytes)])
        return self.member_invitation(name)

    def invite_all(self, applicants: Sequence[Applicant]) -> None:
        """Admits them all, or none. A member's key follows from the name, so no two may have the same."""
        members: dict[str, Member] = {}
        for applicant in applicants:
            name = applicant.name
            member = Member(name, Signer(self._seed(Role.MEMBER, name)).key, applicant.quota_bytes)
            if self.members.find(name) or members.setdefault(name.casefold(), member) is not member:
                raise BadInputError(
                    f"there is already a member named {name!r}; 'tenfold coop code' shows their code again,"
                    " and another person of that name can be invited as 'NAME <MAIL>'"
                )
        self._keep_members([*self.members.all, *members.values()])

    def member(self, name: str) -> Member:
        return self.members.named(name)

    def identity(self) -> Identity:
        """For asking servers what members store. Its pass has no quota, so it can store nothing itself."""
        return Identity(self._signer, Pass.issue(self._signer, Role.MEMBER, self._signer.key))

    def member_invitation(self, name: str) -> Invitation:
        member = self.member(name)
        if Signer(self._seed(Role.MEMBER, member.name)).key != member.key:
            raise damaged(self.path / MEMBERS_FILE, f"the key of {member.name!r} does not follow from the name")
        keys = self._keys(Role.MEMBER, member.name, member.quota_bytes)
        keys = replace(keys, badge=make_badge(self._signer, member.key, without_mail(member.name)))
        if serial := self._rekeyed_at(self.roster, member.key):
            keys = replace(keys, device_seed=self._device_seed(member.key, serial))
        return Invitation.for_member(keys, self.book)

    def rekey(self, name: str) -> None:
        """Shuts out every device of the member until it is given their new invitation."""
        member = self.member(name)
        if member.key in self.roster.barred:
            raise BadInputError(f"{member.name!r} was revoked, so no new key would let them in")
        device_key = Signer(self._device_seed(member.key, self.roster.serial + 1)).key
        self._issue(device_keys=self.roster.device_keys | {member.key: device_key})

    def set_quota(self, name: str, quota_bytes: int) -> None:
        """Files keep the pass that they were made with, so the roster overrides it."""
        self._issue(quotas=self.roster.quotas | {self.member(name).key: quota_bytes})

    def revoke(self, *names: str) -> None:
        """All in one roster, or none."""
        keys = dict.fromkeys(self.member(name).key for name in names)
        if fresh := [key for key in keys if key not in self.roster.barred]:
            self._issue(revoked=(*self.roster.revoked, *fresh))

    def enable(self, feature: str) -> None:
        self._issue(features=tuple(sorted({*self.roster.features, feature})))

    def catch_up(self, grid: Roster, raw: bytes) -> list[bytes]:
        """Takes in a roster that was signed from another copy of the folder. Returns the members who got a new key.

        Those are the ones whom both copies have rekeyed since they parted: a thief may have either key.
        """
        own = self.roster
        if own.continues(grid):
            raise BadInputError(f"this folder's roster {own.serial} already has all that is in roster {grid.serial}")
        if grid.continues(own):
            self._keep_roster(grid, raw)
            return []
        device_keys, rekeyed, parted = {}, [], parted_at(own, grid)
        for member in own.device_keys | grid.device_keys:
            earlier, serial = sorted(self._rekeyed_at(roster, member) for roster in (own, grid))
            if earlier > parted:
                serial = max(own.serial, grid.serial) + 1
                rekeyed.append(member)
            device_keys[member] = Signer(self._device_seed(member, serial)).key
        self._sign(balanced(merged(own, grid, device_keys, os.urandom(KEY_BYTES), self._earlier(parted))))
        return rekeyed

    def _with_offers(self, offers: Sequence[Offer]) -> tuple[ServerEntry, ...]:
        servers = list(self.roster.servers)
        for offer in offers:
            key = Signer(self._seed(Role.SERVER, offer.name)).key
            servers.append(ServerEntry(key=key, spot=free_spot(servers), **msgspec.structs.asdict(offer)))
        _check_distinct(servers)
        return tuple(servers)

    def _seed(self, role: Role, name: str) -> bytes:
        """Derived and not stored, so that a lost invitation can be shown again."""
        return tagged_hash("invited-seed", self._signer.seed + bytes([role]) + name.casefold().encode())

    def _device_seed(self, member: bytes, serial: int) -> bytes:
        """`serial` is that of the roster which first names the key."""
        return tagged_hash("device-seed", self._signer.seed + member + serial.to_bytes(8))

    def _rekeyed_at(self, roster: Roster, member: bytes) -> int:
        """The serial of the roster which first named the member's device key, or 0 if they have none."""
        key = roster.device_keys.get(member)
        serials = range(roster.serial, 0, -1) if key else ()
        return next((serial for serial in serials if Signer(self._device_seed(member, serial)).key == key), 0)

    def _keys(self, role: Role, name: str, quota_bytes: int = 0) -> Keys:
        seed = self._seed(role, name)
        return Keys(self._signer.key, seed, Pass.issue(self._signer, role, Signer(seed).key, quota_bytes).raw)

    def _with_closed(self, servers: Sequence[ServerEntry]) -> tuple[ServerEntry, ...]:
        """A server of which this folder has heard nothing stays as it is."""
        moves = {key: move for key, move in self.book.moves.items() if move.is_whole}
        closed = (moves[one.key].ways.introducers if one.key in moves else CLOSED in one.handicaps for one in servers)
        return marked(servers, CLOSED, {one.key for one in itertools.compress(servers, closed)})

    def _issue(self, servers: Sequence[ServerEntry] = (), **changes: object) -> None:
        servers = self._with_closed(servers or self.roster.servers)
        roster = self.roster.amended(os.urandom(KEY_BYTES), servers=servers, **changes)
        self._sign(roster if roster.placement.servers == self.roster.placement.servers else balanced(roster))

    def _sign(self, roster: Roster) -> None:
        """A roster travels in one message. The last of that room is kept for shutting out stolen keys."""
        raw = roster.sign(self._signer)
        is_routine = (
            len(roster.revoked) - len(self.roster.revoked) > TOTAL_SHARES or roster.quotas != self.roster.quotas
        )
        limit = MAX_ROSTER_BYTES - _KEPT_BYTES * is_routine
        if len(raw) > limit:
            raise RefusedError(
                f"nothing was changed: the roster would have {len(raw):,} bytes, and could not be published beyond "
                f"{limit:,}. Each revoked member takes 34, and each change of quota up to 60"
            )
        self._keep_roster(roster, raw)

    def _keep_roster(self, roster: Roster, raw: bytes) -> None:
        if self.roster_raw:
            make_folder(folder := self.path / EARLIER_FOLDER, 0o700)
            write_private(folder / f"roster-{self.roster.serial:09}", self.roster_raw)
            for path in sorted(folder.glob("roster-*"))[:-EARLIER_ROSTERS]:
                path.unlink()
        write_private(self.path / ROSTER_FILE, raw)
        self.roster, self.roster_raw = roster, raw
        self.book, moves = AddressBook(roster, raw), self.book.moves
        self.book.take_moves(moves.values())

    def _earlier(self, since_serial: int) -> list[Roster]:
        paths = (
            self.path / EARLIER_FOLDER / f"roster-{serial:09}" for serial in range(since_serial, self.roster.serial)
        )
        return [read_roster(path, self.roster.cooperative)[0] for path in paths if path.exists()]

    def _keep_members(self, members: list[Member]) -> None:
        write_members(self.path / MEMBERS_FILE, members)
        self.members = Members(members)


def _check_distinct(servers: Sequence[ServerEntry]) -> None:
    names: set[str] = set()
    addresses: dict[str, str] = {}
    for server in servers:
        if server.name.casefold() in names:
            raise BadInputError(f"two servers would be named {server.name!r}")
        names.add(server.name.casefold())
        if not server.retired and (other := addresses.setdefault(server.address, server.name)) != server.name:
            raise BadInputError(f"{other!r} and {server.name!r} would both have the address {server.address}")
