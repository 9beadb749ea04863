"""What a server says about itself, and about a member's use of it. Nothing here counts toward a quorum."""

import enum
from typing import Annotated

import msgspec

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.addresses import Address, Numeric
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import MARK_BYTES, Key
from tenfold.protocol.membership.view import Number, Record
from tenfold.protocol.wire.message import Message

MAX_USAGE_MEMBERS = 8192
MAX_EXAMPLES = 3
MAX_COMPLAINTS = 256
OUT_OF_TRAFFIC = "the server is out of traffic, and rests at least until midnight UTC"
"""The detail with which it then turns every session away."""
ROUTER_OFF, ROUTER_SILENT = "off", "silent"

Count = Number
Word = Annotated[str, msgspec.Meta(max_length=64, pattern=r"^[!-~]*\Z")]
ByShares = Annotated[list[Count], msgspec.Meta(min_length=TOTAL_SHARES + 1, max_length=TOTAL_SHARES + 1)]


class GetStatus(Message):
    silent: tuple[Key, ...] = ()
    """Servers that did not answer the asker. Files are counted without them, even if they have only just gone."""
    heard: tuple[Key, ...] = ()
    """Servers that did, although some fellow misses them. Files are counted with them."""


class GetGroups(Message):
    is_brief: bool = False
    """Leave out the holders."""


class GetUsage(Message):
    """From a member about themselves, a server that checks a quota, or the cooperative."""

    members: Annotated[list[Key], msgspec.Meta(max_length=MAX_USAGE_MEMBERS)]


class GetQuota(Message):
    """From a member about themselves. Answered by QuotaProof."""


class QuotaProof(Message):
    """See `membership/quotas.py`."""

    shelf: bytes
    path: bytes


class Leave(Message):
    """Hand every share over. Only the server's own key may ask."""


class Reach(Message):
    """From a server: try to connect to me. From its own volunteer: have others try, and answer Done."""

    address: Address | None = None
    """By default the one that the receiver has for the sender."""
    through: Key | None = None
    """Go by way of this introducer instead."""


class Reached(Message):
    address: str
    by_udp: bool
    by_tcp: bool
    through: Key | None = None


class Conduct(Record, frozen=True):
    """What one server has seen of a fellow holder, over some time."""

    watched_s: Count = 0
    away_s: Count = 0
    late_s: Count = 0
    lapses: Count = 0
    """Separate absences and late answers."""
    audits: Count = 0
    failed: Count = 0

    @property
    def missed(self) -> float:
        """The part of the time in which it was away or late."""
        return min(1.0, (self.away_s + self.late_s) / max(self.watched_s, 1))


class Complaint(Record, frozen=True):
    key: Key
    fault: Word
    """A `naming.Fault`, or one from a later release."""
    conduct: Conduct


class Traffic(Record, frozen=True):
    """In the present month, both ways together."""

    used_bytes: Count = 0
    limit_bytes: Count = 0
    needed_bytes: Count = 0
    """A whole month of what cannot be slowed."""
    renews_s: Annotated[int, msgspec.Meta(ge=0, lt=1 << 37)] = 0
    """Since 1970."""
    slowed_to_bytes_s: Count = 0
    """The rate to which large transfers are held so that the limit lasts, if they are."""


class Holdup(enum.StrEnum):
    """Why a share, or its earlier versions, have yet to reach their holder."""

    COPYING = "copying"
    CURRENT = "current"
    FEW_SHARES = "few-shares"
    NO_ROOM = "no-room"
    NO_ROOM_FOR_SHARE = "no-room-for-share"
    SILENT = "silent"
    SWAPPING = "swapping"
    UNCONFIRMED = "unconfirmed"
    UNREADABLE = "unreadable"


class HeldUp(Record, frozen=True):
    cause: Word
    """A `Holdup`, or one from a later release."""
    files: Count
    examples: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_EXAMPLES)]


class Status(Message):
    ready: bool
    """It has caught up, and counts toward saves and reads, in all but its `bereft_groups`."""
    leaving: bool
    roster: Count
    uptime_s: Count
    used_bytes: Count
    disk_bytes: Count
    disk_stalled_ms: Count
    groups: Count
    """Those in which it has a slot. If it is leaving or retired, all that still need its shares or its answers."""
    connections: Count
    files_by_shares: ByShares
    """Item n counts files with n live shares. One holder counts each file, so a grid's totals are plain sums."""
    repairs_waiting: Count
    repairs_done: Count
    repair_bytes: Count
    scrubbed_bytes: Count
    damage_found: Count
    bereft_groups: tuple[Count, ...] = ()
    """The prefixes of its groups that have lost too many disks. Several servers name each."""
    old_files: tuple[tuple[Count, Count], ...] = ()
    """For each group whose earlier eras it cannot vouch for, the prefix and how many files it knows from those."""
    roster_mark: Annotated[bytes, msgspec.Meta(max_length=MARK_BYTES)] = b""
    list_bytes: Count = 0
    list_limit_bytes: Count = 0
    """The memory that its list of files takes, and the size past which it refuses new files and growth."""
    release: Word = ""
    features: Annotated[tuple[Word, ...], msgspec.Meta(max_length=256)] = ()
    """Those that its build has, whether or not they are switched on."""
    silent_s: tuple[tuple[Key, Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]], ...] = ()
    """Fellow holders that it saw fall silent, and how long ago."""
    address: Address | None = None
    """Where it tells others to reach it."""
    departing: bool = False
    """It is leaving or retired, and counts its `groups` accordingly. Release 0.4.0 counted only slots."""
    councils: Count | None = None
    """How many of those groups need it on their councils. None from release 0.4.0."""
    owed_files: Count = 0
    owed_examples: Annotated[tuple[Key, ...], msgspec.Meta(max_length=MAX_EXAMPLES)] = ()
    """Files whose slots have moved, and whose new holders have yet to prove their shares."""
    unused_1: Count = 0
    """Fields go by their places, and release 0.7.0 still sends these."""
    unrecoverable: tuple[tuple[Count, Count], ...] = ()
    """For each group, the prefix and the number of saved files of which repair finds fewer than three shares."""
    twin_address: Address | None = None
    """Where another process keeps announcing itself with this server's key."""
    uncarried_bytes: Count = 0
    """Shares that an earlier release left beside the keys, and for which the data folder has no room."""
    unused_2: bool = False
    unused_3: tuple[Count, ...] = ()
    unreachable: bool = False
    """Other servers cannot connect to its port, and introducers do not make up for that."""
    failing_disk: bool = False
    """Its disk keeps losing what has been fetched again."""
    closed: bool = False
    """Other servers cannot connect to its port."""
    introducers: Annotated[tuple[Key, ...], msgspec.Meta(max_length=TOTAL_SHARES)] = ()
    router: Word = ""
    """How it got its router to forward the port, or else ROUTER_OFF or ROUTER_SILENT. Empty if it has none to ask."""
    inside: Numeric = ""
    outside: Numeric = ""
    """Its port at its own address, if that is private, and at the one that its peers see."""
    unreached: Annotated[tuple[Key, ...], msgspec.Meta(max_length=TOTAL_SHARES)] = ()
    """Some fellows that call it, and that it cannot call directly."""
    audits: Count = 0
    """How many it has made of its fellows in 30 days."""
    complaints: Annotated[tuple[Complaint, ...], msgspec.Meta(max_length=MAX_COMPLAINTS)] = ()
    traffic: Traffic | None = None
    kept_bytes: Count = 0
    """The part of `used_bytes` that earlier versions take."""
    lacks_quotas: bool = False
    """It has yet to get the list that its roster names, and goes by an earlier one."""
    lacks_history: bool = False
    """It has yet to get earlier versions from before its start, or from before it took a slot. It votes meanwhile."""
    lacks_members: bool = False
    """It has yet to get the list of those whom former keepers invited, and turns them away."""
    owed: Annotated[tuple[HeldUp, ...], msgspec.Meta(max_length=MAX_COMPLAINTS)] = ()
    """The `owed_files`, by what they wait for."""
    missed: Annotated[tuple[HeldUp, ...], msgspec.Meta(max_length=MAX_COMPLAINTS)] = ()
    """The files whose earlier versions it keeps failing to get, or for whose shares it has no room."""
    unused_4: bool = False
    undecided: tuple[tuple[Count, Count], ...] = ()
    """For each group, the prefix and the number of files that an unfinished save keeps from being read."""
    absent: tuple[Key, ...] = ()
    """The fellow holders that do not answer it. `silent_s` lacks those that have not done so since its start."""
    repair_files_left: Count = 0
    repair_bytes_left: Count = 0
    """The shares that it lacks and is fetching. Their size is an estimate, from those that it has, or 0 without any."""
    put_off_files: Count = 0
    put_off_bytes: Count = 0
    """Those that it does not fetch yet, since the servers that it stands in for may come back."""
    put_off_s: Count = 0
    """How long it is until the first of those waits ends."""
    repair_time_s: Count = 0
    """How long the shares that it is fetching take at its recent pace. 0 if it has not got any lately."""

    @property
    def is_for_guest(self) -> bool:
        """Then it tells of nothing but the server's roster and list of members. See `net/hello.py`."""
        return not (self.release or self.ready)

    @property
    def is_caught_up(self) -> bool:
        return self.ready and not self.lacks_history


class GroupStatus(Record, frozen=True):
    group: Group
    witness: bool
    holders: tuple[Key, ...]
    awaited: tuple[Key, ...]
    """Silent servers without which it cannot go on, for some files or for all."""
    polled: bool = True
    """Enough of the council answered at its last try."""
    has_doubts: bool = True
    """Some file there needs a poll even while all ten holders are up."""


class GroupStatuses(Message):
    """Of the groups in which the server holds a slot."""

    groups: list[GroupStatus]


class Usage(Message):
    used_bytes: list[Count]
    """For each member that was asked about."""
    time_us: Count = 0
    """The server's date, since 1970."""
    kept_bytes: tuple[Count, ...] = ()
    """What each one's earlier versions take."""
    held_bytes: tuple[Count, ...] = ()
    """How much of that no key can erase. It includes what has been replaced within the last minute."""
    newly_held_bytes: tuple[Count, ...] = ()
    """About how much of that was put on hold today and yesterday, since the server's start."""
    lent_bytes: tuple[Count, ...] = ()
    """How much of what is held counts against the second quota instead of the ceiling."""


StatusRequest = GetStatus | GetGroups | GetUsage | GetQuota | Leave | Reach
StatusReply = Status | GroupStatuses | Usage | QuotaProof | Reached
