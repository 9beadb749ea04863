"""The cooperative's folder: its key, its roster and its list of members. Nothing here uses the network."""

import itertools
import os
import time
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self

import msgspec
from msgspec.structs import replace

from tenfold.config import gateway, loans
from tenfold.config.approvals import approved
from tenfold.config.invitations import Invitation
from tenfold.config.key_file import KeyFile, read_key, write_key
from tenfold.config.keys import ROSTER_FILE, Keys, read_roster
from tenfold.config.members import Applicant, Member, Members, read_members, with_inherited, without_mail, write_members
from tenfold.config.moves import read_book, write_moves
from tenfold.config.private import locked, make_folder, make_private_folder, remove_durably, write_private
from tenfold.config.records import damaged
from tenfold.config.text import read_bounded
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.authors import make_badge
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.crypto import KEY_BYTES, Signer, tagged_hash
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.enrolment import Inherited
from tenfold.protocol.membership.handicaps import CLOSED, marked
from tenfold.protocol.membership.keepers import Succession, Successions, Trustee, first_serial, leads_on
from tenfold.protocol.membership.member_ids import FormerId, MemberIds
from tenfold.protocol.membership.merging import merged, noting_repeats, parted_at
from tenfold.protocol.membership.placement import RINGS, free_spot
from tenfold.protocol.membership.quotas import ID_BYTES, MAX_QUOTAS, SECTION, QuotaList
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.membership.takeover import Estate, first_roster, in_place_of, with_key
from tenfold.protocol.wire.features import FEATURES, PROTOCOL_6
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

KEY_FILE = "cooperative-key.json"
MEMBERS_FILE = "members.json"
INHERITED_FILE = "inherited"
UNFINISHED_FILE = "taking-over"
"""Present until the servers have a successor's first roster. An invitation would bring it to them unchecked."""
EARLIER_FOLDER = "earlier"
EARLIER_ROSTERS = 100
"""They show `catch_up` which of two copies has changed something."""
MAX_ROSTER_BYTES = MAX_FRAME_BYTES * 7 // 8
"""The rest of a message is for changes of address."""
_KEPT_BYTES = MAX_FRAME_BYTES // 8
DEFAULT_QUOTA_BYTES = 15 * 10**9
_USUAL_QUOTA = "usual-quota"
"""A section of the roster, so that every copy of the folder comes to know it."""
_FORMER_KEYS = "former-keys-"
_SERIAL_BYTES = 4


class Offer(msgspec.Struct, frozen=True):
    """A server that a volunteer offers."""

    name: str
    address: str
    capacity_bytes: int
    zone: str
    contact: str = ""


class Cooperative:
    """Each change is on disk before the method returns."""

    def __init__(self, path: Path, signer: Signer, roster: Roster, raw: bytes, members: list[Member]) -> None:
        self.path = path
        self.roster = roster
        self.roster_raw = raw
        self.members = Members(members)
        self.book = read_book(path, roster, raw)
        self.ids = MemberIds(roster)
        self.reached: set[bytes] | None = set()
        """If only a few servers have just answered, those. A member's code names one of them. None if none has."""
        self._signer = signer

    @classmethod
    def found(cls, path: Path, offers: Sequence[Offer], rings: int = RINGS, passphrase: str = "") -> Self:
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
            write_key(path / KEY_FILE, KeyFile(signer), passphrase)
        return cooperative

    @classmethod
    @contextmanager
    def open(cls, path: Path, *, taking_over: bool = False) -> Iterator[Self]:
        if not (path / KEY_FILE).exists():
            raise BadInputError(f"{path} is not a cooperative's folder; name one with --dir")
        with locked(path):
            signer, first_key = read_key(path / KEY_FILE)
            if first_key and not (path / ROSTER_FILE).exists():
                raise BadInputError(f"the key in {path} is not the keeper's until 'tenfold coop take-over' has run")
            if (path / UNFINISHED_FILE).exists() and not taking_over:
                raise BadInputError(f"the succession in {path} is unfinished; run 'tenfold coop take-over' again")
            roster, raw = read_roster(path / ROSTER_FILE, first_key or signer.key)
            _check_keeper(roster, signer)
            cooperative = cls(path, signer, roster, raw, read_members(path / MEMBERS_FILE))
            cooperative._follow_new_ids()
            yield cooperative

    def learn(self, moves: Iterable[Move]) -> None:
        """What servers have signed of where they are. Invitations and the next roster go by it."""
        if self.book.take_moves(moves):
            with suppress(OSError):  # A read-only copy of the folder can still print codes.
                write_moves(self.path, self.book.moves.values())

    def refresh(self, own_keys: Mapping[bytes, bytes] = {}) -> None:
        """Signs a roster that only has the servers' own keys, and which are closed. Every roster does the latter."""
        servers = self._with_own_keys(own_keys)
        if self._with_closed(servers) == self.roster.servers:
            raise RefusedError(f"nothing was changed: roster {self.roster.serial} already has all that servers report")
        self._issue(servers)

    def check_may_name_trustees(self) -> None:
        if self.roster.successions:
            raise RefusedError(
                "the trustees have been named, and only they can name others: see 'tenfold coop propose'"
            )

    def name_trustees(self, trustees: tuple[Trustee, ...], own_keys: Mapping[bytes, bytes]) -> None:
        self.check_may_name_trustees()
        first = Succession(self._signer.key, 0, self._signer.key, trustees).signed_by(self._signer)
        self._issue(self._with_own_keys(own_keys), successions=(first,))

    def take_over(self, successions: Successions, estate: Estate, unsent: Roster | None = None) -> None:
        """Goes on from this roster, which is a former keeper's. `unsent` is what an earlier run has signed.

        The new roster is written last, so the list of members that the folder's roster names is always there.
        """
        write_private(self.path / UNFINISHED_FILE, b"")
        self._keep_members(with_inherited(self.members.all, estate.enrolments, self.roster.keepers))
        write_private(self._inherited_path(estate.inherited.digest), estate.inherited.marks)
        serial, salt = first_serial(successions[-1].term), os.urandom(KEY_BYTES)
        estate = replace(estate, bits=max(estate.bits, unsent.placement.bits if unsent else 0))
        roster = first_roster(
            self.roster, successions, estate, lambda key: Signer(self._device_seed(key, serial)).key, salt
        )
        roster = in_place_of(unsent, roster) if unsent else roster
        # Without these quotas, a former keeper who is a member could sign themselves any.
        room = MAX_QUOTAS - len(self.book.quotas.by_id) - len(roster.quotas)
        inherited = [member for member in self.members.all if member.inherited][:room]
        roster = replace(roster, quotas=roster.quotas | {member.key: self.quota_of(member) for member in inherited})
        self._sign(_naming(roster, self.book.quotas))

    def inherited(self) -> Inherited:
        """The list that a successor's roster names. Release 0.6.0 kept it under the bare name."""
        for path in self._inherited_path(self.roster.inherited or b""), self.path / INHERITED_FILE:
            if path.exists() and (found := Inherited(read_bounded(path))).digest == self.roster.inherited:
                return found
        raise BadInputError(
            f"{self.path} lacks the list of members that its roster names; propose again in a new folder, with a"
            " server's roster"
        )

    def finish_taking_over(self) -> None:
        remove_durably(self.path / UNFINISHED_FILE)

    def keep_split(self, bits: int) -> None:
        """A thief may have split the groups again since `take_over`, and servers take no roster that merges them."""
        if bits > self.roster.placement.bits:
            self._sign(balanced(replace(self.roster.amended(os.urandom(KEY_BYTES)), least_bits=bits)), ())

    def admit(self, offers: Sequence[Offer]) -> None:
        self._issue(servers=self._with_offers(offers))

    def server(self, name: str) -> ServerEntry:
        for server in self.roster.servers:
            if server.name.casefold() == name.casefold():
                return server
        raise BadInputError(f"the roster has no server named {name!r}")

    def server_invitation(self, name: str) -> Invitation:
        server = self.server(name)
        seed = self._seed(Role.SERVER, server.name)
        if server.keys.later:
            seed = self._device_seed(server.key, self._derived_at(self.roster, server.key, server.signing_key))
        if Signer(seed).key != server.signing_key:
            raise BadInputError(
                f"{server.name!r} runs on its own key, so it has no invitation. If its folder is lost, make a new one"
                " with 'tenfold coop rekey --server'"
            )
        return Invitation.for_server(self._keys(Role.SERVER, seed, server.key), self.book)

    def rekey_server(self, name: str) -> None:
        """Shuts out whoever has the server's keys, until they are given its new invitation."""
        self.change_servers([self._invited_anew(self.server(name))])

    def change_servers(self, changed: Sequence[ServerEntry], revoked: Sequence[bytes] = ()) -> None:
        by_key = self.roster.by_key | {server.key: server for server in changed}
        servers = tuple(by_key.values())
        _check_distinct(servers)
        _check_enough(servers)
        self._issue(servers, shut_out=revoked)

    def recall(self, name: str) -> None:
        """Let a revoked server connect again. It stays retired, so its key signs for no later generation."""
        server = self.server(name)
        if server.key not in self.roster.barred:
            raise BadInputError(f"{server.name!r} was not retired with --gone, so it can run as it is")
        if server.signing_key == server.keys.own:  # That key has gone with the machine.
            server = self._invited_anew(server)
        servers = tuple((self.roster.by_key | {server.key: server}).values())
        self._issue(servers, revoked=tuple(key for key in self.roster.revoked if key != server.key))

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
        seed, serial = self._seed(Role.MEMBER, member.name), self._rekeyed_at(self.roster, member.key)
        if Signer(seed).key != member.key:
            if not self.roster.term:
                raise damaged(self.path / MEMBERS_FILE, f"the key of {member.name!r} does not follow from the name")
            if not serial:
                raise BadInputError(
                    f"a former keeper invited {member.name!r}. If their devices are shut out, run 'tenfold coop rekey'."
                    " If they have neither a device nor a recovery code, add --anew"
                )
        keys = self._keys(Role.MEMBER, seed, member.key, member.quota_bytes)
        keys = replace(keys, badge=make_badge(self._signer, member.key, without_mail(member.name)))
        if serial:
            former = tuple(self._device_seed(member.key, one) for one in _former_serials(self.roster, member.key))
            keys = replace(keys, device_seed=self._device_seed(member.key, serial), former_seeds=former)
        return Invitation.for_member(keys, self.book, self.reached)

    def new_ids(self, members: Sequence[Member]) -> dict[Member, bytes]:
        """For those of them whom a former keeper invited, and who are not revoked."""
        ids = {one: self._new_id(one) for one in members}
        return {one: key for one, key in ids.items() if key != one.key and one.key not in self.roster.barred}

    def possible_ids(self, member: Member) -> list[bytes]:
        """The listed one first. Another copy of the folder may have let them in by the other."""
        anew = self._new_id(member)
        if anew != member.key:
            return [member.key] if self.members.find(anew.hex()) else [member.key, anew]
        former = self.ids.former(anew)
        return [anew, former.key] if former else [anew]

    def invite_anew(self, names: Sequence[str]) -> bool:
        """Gives those whom a former keeper invited new ids, which own no files. Whether any got one."""
        ids = self.new_ids([*map(self.member, names)])
        for one, key in ids.items():
            self.check_not_revoked(replace(one, key=key))
        admitted = [one.name for one in ids if one.inherited or self._rekeyed_at(self.roster, one.key)]
        if admitted and len(names) > 1:
            raise BadInputError(
                f"this would shut out the devices of {admitted[0]!r}; if you mean that, name them alone"
            )
        if ids:
            sections = self._noting_ids(self.roster.sections, ids, are_replaced=True)
            self._issue(shut_out=[self.member(name).key for name in admitted], sections=sections)
            self._follow_new_ids()
            self._keep_members(self.members.all)
        return bool(ids)

    def adopt(self, member: Member) -> Member:
        """The member of that id. It lists one whom a former keeper invited, and of whom nobody had told."""
        if listed := self.members.find(member.key.hex()):
            if listed not in self.members.fitting(member.name if listed.has_mail else without_mail(member.name)):
                raise BadInputError(f"that is the id of {listed.name!r}")
            return listed
        if not self.roster.term:
            raise BadInputError("there has been no former keeper; invite them by the same name to list them")
        if self.members.fitting(member.name):
            member = replace(member, name=member.name_with_id)
        self._keep_members([*self.members.all, member])
        return member

    def rekey(self, name: str) -> None:
        """Shuts out every device of the member until it is given their new invitation, and lends room to restore."""
        member = self.member(name)
        self.check_not_revoked(member)
        serial, device_keys, sections = self.roster.serial + 1, {**self.roster.device_keys}, {**self.roster.sections}
        for key in self.possible_ids(member):
            device_keys[key] = Signer(self._device_seed(key, serial)).key
            sections |= self._noting_former(key, serial, self.roster)
        quotas = {**self.roster.quotas}
        was_invited_here = member.key == Signer(self._seed(Role.MEMBER, member.name)).key
        is_admitted = was_invited_here or member.inherited or self._rekeyed_at(self.roster, member.key)
        is_for_succession = self.roster.term and not is_admitted
        if self.book.quotas.belongs_to(self.roster) and not is_for_succession:  # A missing list must not stop this.
            quotas[member.key], note = loans.lend(sections, member.key, self.quota_of(member), int(time.time()))
            sections |= note
        self._issue(device_keys=device_keys, sections=self._noting_ids(sections, [member]), quotas=quotas)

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
        has_room = len(self.book.quotas.by_id) + 2 * len(quotas) <= MAX_QUOTAS
        by_id = {key: size for one, size in quotas.items() for key in self.possible_ids(one)[: 1 + has_room]}
        self._issue(quotas=self.roster.quotas | by_id, **changes)

    def raise_quotas(self, least_bytes: int) -> int:
        """For everyone who has less, and for those yet to be invited. Returns how many members had less."""
        quotas = {member: least_bytes for member in self.members.all if self.quota_of(member) < least_bytes}
        notes = loans.raised(
            self.roster.sections, {one.key: self.quota_of(one) for one in self.members.all}, least_bytes
        )
        if not (quotas or notes) and least_bytes <= self.usual_quota_bytes:
            raise RefusedError("nothing was changed: every member has that much already. To lower quotas, use --table")
        usual = max(least_bytes, self.usual_quota_bytes).to_bytes(8)
        self.set_quotas(quotas, sections=self.roster.sections | notes | {_USUAL_QUOTA: usual})
        return len(quotas) + len(notes)

    def revoke(self, *names: str) -> None:
        """All in one roster, or none. It signs for those who are revoked already too: this folder may be outdated."""
        if names:
            self._issue(shut_out=[key for name in names for key in self.possible_ids(self.member(name))])

    def reinstate(self, name: str) -> None:
        """Undoes a member's revocation."""
        ids = {*self.possible_ids(member := self.member(name))} - self.ids.replaced()
        if self.roster.barred.isdisjoint(ids):
            raise BadInputError(f"{member.name!r} is not revoked")
        quotas = self.roster.quotas | ({member.key: self.quota_of(member)} if self.roster.term else {})
        self._issue(revoked=tuple(key for key in self.roster.revoked if key not in ids), quotas=quotas)

    def check_not_revoked(self, member: Member | None) -> None:
        if member and member.key in self.roster.barred:
            raise BadInputError(f"{member.name!r} was revoked; 'tenfold coop reinstate' lets them in again")

    def enable(self, features: Collection[str], own_keys: Mapping[bytes, bytes] = {}) -> None:
        self._issue(self._with_own_keys(own_keys, features), features=tuple(sorted({*self.roster.features, *features})))

    def name_gateway(self, sites: gateway.Sites | None) -> None:
        self._issue(sections=gateway.naming(self.roster.sections, sites))

    def catch_up(self, grid: Roster, raw: bytes, *, own_quotas: bool = False) -> list[bytes]:
        """Takes in a roster that was signed from another copy of the folder. Returns the ids that got a new key.

        Those are the members and servers that both copies have rekeyed since they parted: a thief may have either key.
        With `own_quotas` it goes on even if that roster's list of quotas is not at hand.
        """
        own = self.roster
        if own.continues(grid):
            raise BadInputError(f"this folder's roster {own.serial} already has all that is in roster {grid.serial}")
        _check_keeper(grid, self._signer)
        if grid.successions and not leads_on(own.successions, grid.successions):
            raise RefusedError("the two copies have named different trustees; go on from the other copy")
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
            self._follow_new_ids()
            return []
        device_keys, former, rekeyed, parted = {}, dict[str, bytes](), [], parted_at(own, grid)
        for member in own.device_keys | grid.device_keys:
            earlier, serial = sorted(self._rekeyed_at(roster, member) for roster in (own, grid))
            if earlier > parted:
                serial = max(own.serial, grid.serial) + 1
                rekeyed.append(member)
            former |= self._noting_former(member, serial, own, grid)
            device_keys[member] = Signer(self._device_seed(member, serial)).key if serial else grid.device_keys[member]
        books = self.book, theirs, *self._earlier(parted)
        own, grid, *between = map(_with_quotas, books)
        both = merged(own, grid, device_keys, os.urandom(KEY_BYTES), between)
        both = replace(both, quotas=both.quotas | loans.overruled(grid, own) | loans.overruled(own, grid))
        _check_enough(both.servers)
        twice = {one.key for one in both.servers if _has_new_key(own, one, parted) and _has_new_key(grid, one, parted)}
        servers = (self._invited_anew(one, both.serial) if one.key in twice else one for one in both.servers)
        both = replace(both, servers=tuple(servers), sections=MemberIds(own, grid).put_in(both.sections | former))
        if usual := max(one.sections.get(_USUAL_QUOTA, b"") for one in (own, grid)):  # It only ever rises.
            both = replace(both, sections=both.sections | {_USUAL_QUOTA: usual})
        self._sign(balanced(_naming(both, self.book.quotas)), (own, grid))
        self._follow_new_ids()
        return [*rekeyed, *twice]

    def _follow_new_ids(self) -> None:
        """Lists those whom the roster shows to have been invited anew by their new ids."""

        def followed(member: Member) -> Member:
            former = self.ids.former(key := self._new_id(member))
            return Member(member.name, key, self.quota_of(member)) if former == (member.key, True) else member

        if replaced := self.ids.replaced():
            self.members = Members(followed(one) if one.key in replaced else one for one in self.members.all)

    def _new_id(self, member: Member) -> bytes:
        return Signer(self._seed(Role.MEMBER, member.name)).key

    def _noting_ids(
        self, sections: Mapping[str, bytes], members: Iterable[Member], *, are_replaced: bool = False
    ) -> dict[str, bytes]:
        ids = MemberIds(self.roster)
        for member in members:
            if (new_id := self._new_id(member)) != member.key:
                ids.note(new_id, FormerId(member.key, are_replaced))
        return ids.put_in(sections)

    def _inherited_path(self, digest: bytes) -> Path:
        return self.path / f"{INHERITED_FILE}-{digest[:8].hex()}"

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
        """`serial` is that of the roster which first names the key. A server's later keys are made likewise."""
        return tagged_hash("device-seed", self._signer.seed + member + serial.to_bytes(8))

    def _invited_anew(self, server: ServerEntry, serial: int = 0) -> ServerEntry:
        serial = serial or self.roster.serial + 1
        return with_key(server, Signer(self._device_seed(server.key, serial)).key, serial)

    def _rekeyed_at(self, roster: Roster, member: bytes) -> int:
        """The serial of the roster which first named the member's device key, or 0 if they have none."""
        return self._derived_at(roster, member, roster.device_keys.get(member))

    def _noting_former(self, member: bytes, newest: int, *rosters: Roster) -> dict[str, bytes]:
        """The section for a member whose device key has that serial. Their aliases may lie under any earlier one."""
        serials = {
            one for roster in rosters for one in (*_former_serials(roster, member), self._rekeyed_at(roster, member))
        }
        noted = b"".join(serial.to_bytes(_SERIAL_BYTES) for serial in sorted(serials - {0, newest}))
        return {_FORMER_KEYS + member[:8].hex(): noted} if noted else {}

    def _derived_at(self, roster: Roster, owner: bytes, key: bytes | None) -> int:
        """0 unless this keeper made the key."""
        serials = range(roster.serial, first_serial(roster.term) - 1, -1) if key else ()
        return next((serial for serial in serials if Signer(self._device_seed(owner, serial)).key == key), 0)

    def _keys(self, role: Role, seed: bytes, key: bytes, quota_bytes: int = 0) -> Keys:
        admission = Pass.issue(self._signer, role, key, quota_bytes).raw
        return Keys(self.roster.cooperative, seed, admission, keeper=self._signer.key if self.roster.term else b"")

    def _with_own_keys(self, own_keys: Mapping[bytes, bytes], features: Container[str] = ()) -> tuple[ServerEntry, ...]:
        """They come into force at once, if every machine can follow that. `features` are being switched on."""

        def with_own_key(server: ServerEntry, own: bytes) -> ServerEntry:
            if PROTOCOL_6 not in features and PROTOCOL_6 not in self.roster.features:
                return replace(server, keys=replace(server.keys, own=own))
            if own == server.signing_key:
                return server
            address = (self.book.find(server.key) or server).address  # What its former key has signed is dropped.
            return replace(with_key(server, own, self.roster.serial + 1, own), address=address)

        servers = self.roster.servers
        return tuple(with_own_key(one, own_keys[one.key]) if one.key in own_keys else one for one in servers)

    def _with_closed(self, servers: Sequence[ServerEntry]) -> tuple[ServerEntry, ...]:
        """A server of which this folder has heard nothing stays as it is."""
        moves = {key: move for key, move in self.book.moves.items() if move.is_whole}
        closed = (moves[one.key].ways.introducers if one.key in moves else CLOSED in one.handicaps for one in servers)
        return marked(servers, CLOSED, {one.key for one in itertools.compress(servers, closed)})

    def _issue(self, servers: Sequence[ServerEntry] = (), shut_out: Sequence[bytes] = (), **changes: Any) -> None:
        again = dict.fromkeys(key for key in shut_out if key in self.roster.barred)
        changes["sections"] = noting_repeats(changes.get("sections", self.roster.sections), again)
        if self.book.quotas.belongs_to(self.roster):
            quotas = changes.get("quotas", self.roster.quotas)
            ended, changes["sections"] = loans.end_due(
                changes["sections"], lambda key: quotas.get(key, self.book.quota_of(key, 0)), int(time.time())
            )
            changes["quotas"] = quotas | ended
        changes.setdefault("revoked", tuple(dict.fromkeys([*self.roster.revoked, *shut_out])))
        servers = self._with_closed(servers or self.roster.servers)
        roster = self.roster.amended(os.urandom(KEY_BYTES), servers=servers, **changes)
        self._sign(roster if roster.placement.servers == self.roster.placement.servers else balanced(roster))

    def _sign(self, roster: Roster, parents: Sequence[Roster] | None = None) -> None:
        """A roster travels in one message. The last of that room is kept for shutting out stolen keys.

        `parents` are the rosters that servers may have before it, if not just this folder's.
        """
        roster = approved(self.path, roster, [self.roster] if parents is None else parents)
        book = self.book.copy()
        quotas = book.quotas
        if roster.quotas:
            quotas = self._listed(roster)
            roster = _naming(replace(roster, quotas={}), quotas)
        raw = roster.sign(self._signer)
        is_routine = len(roster.revoked) - len(self.roster.revoked) > TOTAL_SHARES
        limit = MAX_ROSTER_BYTES - _KEPT_BYTES * is_routine
        if len(raw) > limit:
            raise RefusedError(
                f"nothing was changed: the roster would have {len(raw):,} bytes, and could not be published beyond "
                f"{limit:,}. Each revoked member takes 34"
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
        self.roster, self.roster_raw, self.ids = roster, raw, MemberIds(roster)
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


def _former_serials(roster: Roster, member: bytes) -> list[int]:
    noted = roster.sections.get(_FORMER_KEYS + member[:8].hex(), b"")
    return [int.from_bytes(noted[at : at + _SERIAL_BYTES]) for at in range(0, len(noted), _SERIAL_BYTES)]


def _has_new_key(roster: Roster, server: ServerEntry, after_serial: int) -> bool:
    return server.key in roster.by_key and any(
        since > after_serial for since, _ in roster.by_key[server.key].keys.later
    )


def _naming(roster: Roster, quotas: QuotaList) -> Roster:
    sections = {name: value for name, value in roster.sections.items() if name != SECTION}
    return replace(roster, sections=sections | ({SECTION: quotas.root} if quotas.root else {}))


def _check_keeper(roster: Roster, signer: Signer) -> None:
    if roster.keeper != signer.key:
        raise RefusedError(
            f"roster {roster.serial} is another keeper's, so this folder's key can sign nothing after it"
        )


def _check_enough(servers: Sequence[ServerEntry]) -> None:
    if sum(not server.retired for server in servers) < TOTAL_SHARES:
        raise BadInputError(f"that would leave fewer than {TOTAL_SHARES} servers; admit another one first")


def _check_distinct(servers: Sequence[ServerEntry]) -> None:
    names: set[str] = set()
    addresses: dict[str, str] = {}
    for server in servers:
        if server.name.casefold() in names:
            raise BadInputError(f"two servers would be named {server.name!r}")
        names.add(server.name.casefold())
        if not server.retired and (other := addresses.setdefault(server.address, server.name)) != server.name:
            raise BadInputError(f"{other!r} and {server.name!r} would both have the address {server.address}")
