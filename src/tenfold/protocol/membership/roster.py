"""The cooperative's signed list of servers, and the identity with which a member or a server connects."""

from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from typing import Annotated, Any, Self

import msgspec
from msgspec.structs import replace

from tenfold.format.authors import name_in
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.crypto import SIGNATURE_BYTES, Signer, tagged_hash, verify
from tenfold.format.deed import Pass
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.envelope import Envelope
from tenfold.protocol.membership.keepers import KeeperTerm, Successions, first_serial, keeper_after, leads_on, term_of
from tenfold.protocol.membership.keepers import Key as Key
from tenfold.protocol.membership.placement import BUCKET_BITS, RINGS, Group, Placement, bits_for, extra_bits
from tenfold.protocol.wire.features import PROTOCOL_6

FORMAT = 3
FIRST_FORMAT = 1
"""The same, up to `rings`."""
MARK_BYTES = 8
EIGHT_SIGN_FROM = "eight-sign-from"
"""The section that holds `Roster.eight_sign_from`."""
_UNREADABLE = msgspec.DecodeError, UnicodeDecodeError, RecursionError


class Identity(msgspec.Struct, frozen=True):
    signer: Signer
    admission: Pass
    device: Signer | None = None
    """The member's device key, if the cooperative has given them one. See `Roster.device_keys`."""
    badge: bytes = b""
    """The member's name, as the cooperative has signed it. See `format/authors.py`."""
    own: Signer | None = None
    """A key that no keeper has seen. It stands in for `signer` once the keeper who made that has been replaced."""
    listing: bytes = b""
    """The proof of a member's name that then stands in for `badge`. See `credits.py`."""

    @property
    def key(self) -> bytes:
        """The member's or the server's id."""
        return self.admission.key

    def signer_under(self, roster: "Roster") -> Signer:
        """For a server, the one of its keys that is in force."""
        return self.own if self.own and self.own.key == roster.signing_key(self.key) else self.signer

    @property
    def name(self) -> str:
        """Empty on a device that joined before release 0.6.0."""
        return name_in(self.badge)


class ServerKeys(msgspec.Struct, frozen=True, array_like=True):
    """The keys that take the place of the one in a server's invitation, which its keeper can derive."""

    term: KeeperTerm = 0
    """That of the roster. A caller names it, so that the server knows whether the session is sealed to an old key."""
    later: tuple[tuple[int, Key], ...] = ()
    """Oldest first, each with the serial from which it is in force."""
    own: Key | None = None
    """The one that the server has made itself. It is in force from the next succession on."""


class ServerEntry(msgspec.Struct, frozen=True):
    key: Key
    """The server's first public key, which is its id for good."""
    address: str
    """HOST:PORT, with an IPv6 host in brackets."""
    capacity_bytes: int
    zone: str
    """Servers that may fail together share a zone. An empty one is shared with nobody."""
    name: str = ""
    spot: int = 0
    """Its place on the ring, from `placement.free_spot`."""
    retired: bool = False
    """It hands its shares over and gets no more. It stays listed, because certificates may carry its signature."""
    gains: tuple[Group, ...] = ()
    """Groups that prefer it although the rings make it only a stand-in. See `balance.py`."""
    sheds: tuple[Group, ...] = ()
    """Groups in which it makes way for such a server."""
    contact: str = ""
    """Whom to write to about it."""
    handicaps: tuple[str, ...] = ()
    """Why a save should never have to wait for it. See `handicaps.py`."""
    keys: ServerKeys = ServerKeys()

    @property
    def signing_key(self) -> bytes:
        """The key in force. Sessions are sealed to it too."""
        return self.keys.later[-1][1] if self.keys.later else self.key

    def keys_for(self, generation: int) -> list[bytes]:
        """Those that may sign in a generation, newest first. A replaced key signs only for those before its end."""
        keys = []
        for since, key in reversed(self.keys.later):
            keys.append(key)
            if since <= generation:
                return keys
        return [*keys, self.key]


class Roster(msgspec.Struct, frozen=True, dict=True):
    cooperative: Key
    """The first keeper's key, which is the grid's name for good."""
    serial: int
    """Higher is newer."""
    servers: tuple[ServerEntry, ...]
    revoked: tuple[Key, ...] = ()
    """Members and servers whose passes no longer count."""
    founders: tuple[ServerEntry, ...] = ()
    """The servers of the first roster that had ten. Empty up to and including that roster."""
    least_bits: Annotated[int, msgspec.Meta(ge=0, le=BUCKET_BITS)] = 0
    """Groups split as the grid grows, and never merge."""
    quotas: dict[Key, int] = {}
    """Members whose quota is no longer the one in their pass."""
    reaches: dict[Key, int] = {}
    """For each server, a distance in buckets that takes in every group whose council an earlier roster put it on."""
    ends: dict[Key, int] = {}
    """For each server that is retired or revoked, the serial of the first roster that said so."""
    device_keys: dict[Key, Key] = {}
    """Members who have lost a device, and the key that their others must show as well. Files and quota stay put."""
    rings: Annotated[int, msgspec.Meta(ge=1, le=RINGS)] = 1
    """It is fixed when the grid is founded."""
    mark: bytes = b""
    """Tells it from another roster with the same serial, signed from another copy of the cooperative's folder."""
    ancestors: tuple[tuple[int, bytes], ...] = ()
    """The serial and mark of every roster that it descends from, so that one who has missed some can still check."""
    traced_from: int = 0
    """Rosters of the first format name no ancestors, so those with a serial below this are not listed."""
    features: tuple[str, ...] = ()
    """The names of the features that are switched on. A release ignores those that it does not know."""
    sections: dict[str, bytes] = {}
    """Where later fields go, each encoded under a name. A release keeps those that it does not know."""
    successions: Successions = ()
    """Empty until trustees are named. See `keepers.py`."""
    inherited: Key | None = None
    """The digest of the list of members whom former keepers invited. See `enrolment.py`."""

    @property
    def term(self) -> int:
        return self.successions[-1].term if self.successions else 0

    @property
    def keeper(self) -> bytes:
        return self.keepers[0]

    @cached_property
    def keepers(self) -> tuple[bytes, ...]:
        """The present one's key, and then the former ones'."""
        return tuple(one.keeper for one in reversed(self.successions)) or (self.cooperative,)

    def signing_key(self, server: bytes) -> bytes:
        return self.by_key[server].signing_key if server in self.by_key else server

    @cached_property
    def line(self) -> frozenset[tuple[int, bytes]]:
        """Its ancestors and itself."""
        return frozenset((*self.ancestors, (self.serial, self.mark)))

    @cached_property
    def by_key(self) -> dict[bytes, ServerEntry]:
        return {server.key: server for server in self.servers}

    @cached_property
    def barred(self) -> frozenset[bytes]:
        return frozenset(self.revoked)

    @cached_property
    def placement(self) -> Placement:
        """Retired servers are left out, unless that would leave fewer than ten."""
        servers = [server for server in self.servers if server.key not in self.barred]
        active = [server for server in servers if not server.retired]
        servers = active if len(active) >= TOTAL_SHARES else servers
        return self._placed(servers, self.least_bits)

    @cached_property
    def founding(self) -> Placement:
        return self._placed(self.founders, 0) if self.founders else self.placement

    def _placed(self, servers: Sequence[ServerEntry], least_bits: int) -> Placement:
        bits = min(BUCKET_BITS, bits_for(len(servers)) + extra_bits(servers, self.rings))
        return Placement(servers, max(least_bits, bits), self.rings)

    @property
    def founded(self) -> bool:
        """Whether the grid has ever had enough servers to hold a file."""
        return len(self.founding.servers) >= TOTAL_SHARES

    def amended(self, salt: bytes = b"", **changes: Any) -> Self:
        """The next roster, with these fields changed. Servers accept no other kind. `salt` goes into its mark."""
        founders = tuple(self.founding.servers) if self.founded else ()
        roster = replace(self, serial=self.serial + 1, founders=founders, least_bits=self.placement.bits, **changes)
        if PROTOCOL_6 in roster.features:
            since = self.eight_sign_from if self.founded else 0
            noted = (roster.serial if since is None else since).to_bytes(8)
            roster = replace(roster, sections=roster.sections | {EIGHT_SIGN_FROM: noted})
        roster = replace(roster, mark=_mark(salt + msgspec.msgpack.encode(roster)), ancestors=tuple(sorted(self.line)))
        dropped = [replace(server, retired=True) for server in self.servers if server.key not in roster.by_key]
        servers = tuple(replace(one, keys=replace(one.keys, term=roster.term)) for one in (*roster.servers, *dropped))
        ended = (server.key for server in servers if server.retired or server.key in roster.barred)
        roster = replace(roster, servers=servers, ends={key: self.ends.get(key, roster.serial) for key in ended})
        if self.founded and roster.placement.servers != self.placement.servers:
            return replace(roster, reaches=self.reaches_so_far())
        return roster

    def may_endorse(self, key: bytes, group: Group, generation: int) -> bool:
        """Whether a server's signature counts in a certificate of that generation, which is a roster's serial."""
        return generation < self.ends.get(key, self.serial + 1) and self.has_sat(key, group)

    @property
    def eight_sign_from(self) -> int | None:
        """The first generation whose certificates need eight signatures. None while four are enough in all.

        It starts anew with each keeper, since servers may have obeyed a thief's roster that asked for four.
        """
        noted = self.sections.get(EIGHT_SIGN_FROM)
        if PROTOCOL_6 not in self.features or (noted is None and self.founders):
            return None
        return max(first_serial(self.term), min(int.from_bytes(noted or b""), self.serial))

    def generation(self, group: Group) -> int:
        """The first generation in which eight must sign, and no retired, revoked or replaced key can, in this group."""
        if group not in self._generations:
            ends = (end for key, end in self._ends_in_term if self.has_sat(key, group))
            self._generations[group] = max([self._least_generation, *ends])
        return self._generations[group]

    @cached_property
    def _least_generation(self) -> int:
        """In all groups. Trustees guard against a thief of the keeper's key, who can derive the keys of invitations.

        A thief's roster can say that any server has sat on a council, so the end of such a key counts everywhere.
        """
        ends = [first_serial(self.term), self.eight_sign_from or 0]
        if self.successions and self.eight_sign_from is not None:
            ends += (since for server in self.servers for since, _ in server.keys.later)
            ends += (self.ends.get(server.key, 0) for server in self.servers if server.signing_key != server.keys.own)
        return max(ends)

    @cached_property
    def _ends_in_term(self) -> list[tuple[bytes, int]]:
        replaced = ((server.key, since) for server in self.servers for since, _ in server.keys.later)
        return [(key, end) for key, end in (*self.ends.items(), *replaced) if end > first_serial(self.term)]

    @cached_property
    def _generations(self) -> dict[Group, int]:
        return {}

    def has_sat(self, key: bytes, group: Group) -> bool:
        """Whether a server is, or may once have been, on a group's council. Old certificates must stay valid."""
        server = self.by_key.get(key)
        return server is not None and (
            self.placement.buckets_away(server, group) <= self.reaches.get(key, -1)
            or server in self.placement.council(group)
        )

    def reaches_so_far(self) -> dict[bytes, int]:
        reaches = dict(self.reaches)
        for group in Group(0, 0).at(self.placement.bits):
            for server in self.placement.council(group):
                reach = self.placement.buckets_away(server, group) + group.hi - group.lo
                reaches[server.key] = max(reach, reaches.get(server.key, 0))
        return reaches

    def continues(self, earlier: "Roster") -> bool:
        """Whether it is that roster or descends from it, or is a later keeper's, and so may take its place."""
        if not leads_on(earlier.successions, self.successions) or (self.rings != earlier.rings and earlier.founded):
            return False
        if earlier.term < self.term or (earlier.serial, earlier.mark) in self.line:
            return True
        # One of the first format may be too old to be listed. Then only what no amendment undoes can be checked.
        return (
            earlier.serial == earlier.traced_from < self.traced_from
            and earlier.by_key.keys() <= self.by_key.keys()
            and earlier.device_keys.keys() <= self.device_keys.keys()
            and (not earlier.founded or self.founders == tuple(earlier.founding.servers))
            and self.placement.bits >= earlier.placement.bits
        )

    def keeps_groups_of(self, earlier: "Roster") -> bool:
        """Whether a server's groups can go on under it. Only a successor may drop a server, which a thief has added."""
        return self.placement.bits >= earlier.placement.bits and (
            self.term > earlier.term or earlier.by_key.keys() <= self.by_key.keys()
        )

    def sign(self, keeper: Signer) -> bytes:
        signed = bytes([FORMAT]) + msgspec.msgpack.encode(self)
        return signed + keeper.sign("roster", signed)

    @classmethod
    def verify(cls, raw: bytes, cooperative_key: bytes) -> Self:
        """Its signer may be a former keeper, or a thief with trustees of their own. `continues` tells."""
        raw = Envelope.open(raw).roster
        signed = raw[:-SIGNATURE_BYTES]
        verify(keeper_after(_signatory(signed).successions, cooperative_key), "roster", signed, raw[-SIGNATURE_BYTES:])
        if signed[:1] not in (bytes([FORMAT]), bytes([FIRST_FORMAT])):
            raise Refusal(Reason.UNKNOWN_FORMAT, "this roster needs a newer release of Tenfold")
        try:
            roster = msgspec.msgpack.decode(signed[1:], type=cls)
        except _UNREADABLE as error:
            raise Refusal(Reason.MALFORMED, str(error)[:200]) from None
        if roster.cooperative != cooperative_key:
            raise Refusal(Reason.WRONG_KEY, "the roster names another cooperative")
        if term_of(roster.serial) != roster.term:
            raise Refusal(Reason.MALFORMED, "the roster's serial is outside its keeper's term")
        if any(end > roster.serial for _, end in roster._ends_in_term):
            raise Refusal(Reason.MALFORMED, "the roster names a generation after its own")
        return roster if signed[0] == FORMAT else replace(roster, mark=_mark(signed), traced_from=roster.serial)

    def check_admitted(self, admission: Pass, device_key: bytes) -> None:
        """Whether a pass and a device key, both already verified, still count."""
        if admission.key in self.barred:
            raise Refusal(Reason.NOT_ADMITTED, "the cooperative has revoked this key")
        if self.device_keys.get(admission.key, device_key) != device_key:
            raise Refusal(Reason.NOT_ADMITTED, "this device lacks the member's new key")


class _Signatory(msgspec.Struct):
    """The part of a roster that says who signs it. Later formats have to keep it."""

    cooperative: Key = bytes(32)
    successions: Successions = ()


def cooperative_of(raw: bytes) -> bytes:
    """The one that a signed roster names, unchecked."""
    with suppress(Refusal):
        raw = Envelope.open(raw).roster
    return _signatory(raw[:-SIGNATURE_BYTES]).cooperative


def _signatory(signed: bytes) -> _Signatory:
    try:
        return msgspec.msgpack.decode(signed[1:], type=_Signatory)
    except _UNREADABLE:
        return _Signatory()


def _mark(data: bytes) -> bytes:
    return tagged_hash("roster-mark", data)[:MARK_BYTES]
