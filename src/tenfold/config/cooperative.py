"""The cooperative's folder: its key, its roster and its list of members. Nothing here uses the network."""

import itertools
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self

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
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.handicaps import CLOSED, marked
from tenfold.protocol.membership.merging import merged, parted_at
from tenfold.protocol.membership.placement import RINGS, free_spot
from tenfold.protocol.membership.quotas import ID_BYTES, QUOTA_LIST, SECTION, QuotaList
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
DEFAULT_QUOTA_BYTES = 15 * 10**9
_USUAL_QUOTA = "usual-quota"
"""A section of the roster, so that every copy of the folder comes to know it."""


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
            self.check_not_revoked(self.members.find(name))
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
        self.check_not_revoked(member)
        device_key = Signer(self._device_seed(member.key, self.roster.serial + 1)).key
        self._issue(device_keys=self.roster.device_keys | {member.key: device_key})

    def quota_of(self, member: Member) -> int:
        return self.book.quota_of(member.key, member.quota_bytes)

    @property
    def usual_quota_bytes(self) -> int:
        """What a member gets who is invited without a quota."""
        return int.from_bytes(self.roster.sections.get(_USUAL_QUOTA, b"")) or DEFAULT_QUOTA_BYTES

    def set_quota(self, name: str, quota_bytes: int) -> None:
        self.set_quotas({self.member(name): quota_bytes})

    def set_quotas(self, quotas: Mapping[Member, int], **changes: Any) -> None:
        """Files keep the pass that they were made with, so the roster or its list overrides it."""
        self._issue(quotas=self.roster.quotas | {member.key: size for member, size in quotas.items()}, **changes)

    def raise_quotas(self, least_bytes: int) -> int:
        """For everyone who has less, and for those yet to be invited. Returns how many members had less."""
        quotas = {member: least_bytes for member in self.members.all if self.quota_of(member) < least_bytes}
        if not quotas and least_bytes <= self.usual_quota_bytes:
            raise RefusedError("nothing was changed: every member has that much already. To lower quotas, use --table")
        usual = max(least_bytes, self.usual_quota_bytes).to_bytes(8)
        self.set_quotas(quotas, sections=self.roster.sections | {_USUAL_QUOTA: usual})
        return len(quotas)

    def revoke(self, *names: str) -> None:
        """All in one roster, or none."""
        keys = dict.fromkeys(self.member(name).key for name in names)
        if fresh := [key for key in keys if key not in self.roster.barred]:
            self._issue(revoked=(*self.roster.revoked, *fresh))

    def reinstate(self, name: str) -> None:
        """Undoes a member's revocation."""
        member = self.member(name)
        if member.key not in self.roster.barred:
            raise BadInputError(f"{member.name!r} is not revoked")
        self._issue(revoked=tuple(key for key in self.roster.revoked if key != member.key))

    def check_not_revoked(self, member: Member | None) -> None:
        if member and member.key in self.roster.barred:
            raise BadInputError(f"{member.name!r} was revoked; 'tenfold coop reinstate' lets them in again")

    def enable(self, feature: str) -> None:
        self._issue(features=tuple(sorted({*self.roster.features, feature})))

    def catch_up(self, grid: Roster, raw: bytes, *, own_quotas: bool = False) -> list[bytes]:
        """Takes in a roster that was signed from another copy of the folder. Returns the members who got a new key.

        Those are the ones whom both copies have rekeyed since they parted: a thief may have either key.
        With `own_quotas` it goes on even if that roster's list of quotas is not at hand.
        """
        own = self.roster
        if own.continues(grid):
            raise BadInputError(f"this folder's roster {own.serial} already has all that is in roster {grid.serial}")
        theirs = AddressBook(grid, raw)
        if not theirs.quotas.belongs_to(grid):
            theirs.quotas = self.book.quotas
        if not (own_quotas or theirs.quotas.belongs_to(grid)):
            raise BadInputError(
                f"this copy of roster {grid.serial} lacks the members' quotas. Use the file that 'tenfold publish'"
                " names, or the one in a server's folder. If no server has them, add --own-quotas to keep this folder's"
            )
        if grid.continues(own) and theirs.quotas.belongs_to(grid):
            self._keep_roster(grid, theirs.file())
            return []
        device_keys, rekeyed, parted = {}, [], parted_at(own, grid)
        for member in own.device_keys | grid.device_keys:
            earlier, serial = sorted(self._rekeyed_at(roster, member) for roster in (own, grid))
            if earlier > parted:
                serial = max(own.serial, grid.serial) + 1
                rekeyed.append(member)
            device_keys[member] = Signer(self._device_seed(member, serial)).key
        books = self.book, theirs, *self._earlier(parted)
        is_listed = QUOTA_LIST in own.features + grid.features
        own, grid, *between = (_with_quotas(book) if is_listed else book.roster for book in books)
        both = merged(own, grid, device_keys, os.urandom(KEY_BYTES), between)
        if usual := max(one.sections.get(_USUAL_QUOTA, b"") for one in (own, grid)):  # It only ever rises.
            both = replace(both, sections=both.sections | {_USUAL_QUOTA: usual})
        self._sign(balanced(_naming(both, self.book.quotas)))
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
        book = self.book.copy()
        quotas = book.quotas
        if QUOTA_LIST in roster.features and roster.quotas:
            quotas = self._listed(roster)
            roster = _naming(replace(roster, quotas={}), quotas)
        raw = roster.sign(self._signer)
        is_routine = len(roster.revoked) - len(self.roster.revoked) > TOTAL_SHARES or roster.quotas not in (
            {},
            self.roster.quotas,
        )
        limit = MAX_ROSTER_BYTES - _KEPT_BYTES * is_routine
        if len(raw) > limit:
            raise RefusedError(
                f"nothing was changed: the roster would have {len(raw):,} bytes, and could not be published beyond "
                f"{limit:,}. Each revoked member takes 34, and each change of quota up to 60 until you run "
                f"'tenfold coop enable {QUOTA_LIST}'"
            )
        book.advance(roster, raw)
        book.quotas = quotas
        self._keep_roster(roster, book.file())

    def _listed(self, roster: Roster) -> QuotaList:
        """This folder's list, with the quotas that are in the roster."""
        if not self.book.quotas.belongs_to(roster):
            raise BadInputError(
                f"{self.path / ROSTER_FILE} lacks the members' quotas; publish it, and then copy the file"
                f" '{ROSTER_FILE}' from a server's folder over it"
            )
        try:
            return self.book.quotas.changed(roster.quotas)
        except Refusal as refusal:
            raise RefusedError(f"nothing was changed: {refusal.detail}") from None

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

    def _earlier(self, since_serial: int) -> list[AddressBook]:
        paths = (
            self.path / EARLIER_FOLDER / f"roster-{serial:09}" for serial in range(since_serial, self.roster.serial)
        )
        return [AddressBook(*read_roster(path, self.roster.cooperative)) for path in paths if path.exists()]

    def _keep_members(self, members: list[Member]) -> None:
        write_members(self.path / MEMBERS_FILE, members)
        self.members = Members(members)


def _with_quotas(book: AddressBook) -> Roster:
    """For merging: its roster with all its quotas inside, by id."""
    inside = {key[:ID_BYTES]: size for key, size in book.roster.quotas.items()}
    return replace(book.roster, quotas=book.quotas.by_id | inside)


def _naming(roster: Roster, quotas: QuotaList) -> Roster:
    sections = {name: value for name, value in roster.sections.items() if name != SECTION}
    return replace(roster, sections=sections | ({SECTION: quotas.root} if quotas.root else {}))


def _check_distinct(servers: Sequence[ServerEntry]) -> None:
    names: set[str] = set()
    addresses: dict[str, str] = {}
    for server in servers:
        if server.name.casefold() in names:
            raise BadInputError(f"two servers would be named {server.name!r}")
        names.add(server.name.casefold())
        if not server.retired and (other := addresses.setdefault(server.address, server.name)) != server.name:
            raise BadInputError(f"{other!r} and {server.name!r} would both have the address {server.address}")
