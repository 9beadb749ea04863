"""Who should take which slot next. Nothing here is needed for a right answer, only for a healthy group."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.placement import ZONE_SHARES, spread
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.membership.view import NO_SLOT, View
from tenfold.protocol.wire.group_messages import AMPLE_ROOM, Seen

GRACE_S = (900.0, 900.0)
"""How long a holder may stay away, by the number that are away.

Nine holders can still leave out their two slowest. With fewer, every slow line or lost packet delays a save, so nobody
waits. That moves only the votes: `danger.patience_s` says when the shares follow.
"""


class Change(NamedTuple):
    slot: int
    server: bytes
    urgent: bool
    """The slot is of no use now, so the newcomer joins first and copies afterwards."""


def grace_s(away: int) -> float:
    return GRACE_S[away] if away < len(GRACE_S) else 0.0


def room(groups: float) -> int:
    """Where all have ample room, the council's order decides, as it will when the absent holder is revoked."""
    return max(0, int(min(groups, AMPLE_ROOM)))


def in_turn(view: View, prefix: int) -> tuple[bytes, ...]:
    """The holders, from one that differs from group to group, so that chores are spread."""
    turn = prefix % TOTAL_SHARES
    return view.servers[turn:] + view.servers[:turn]


def first_replacer(view: View, prefix: int, answers: Mapping[bytes, Seen]) -> bytes | None:
    """The witness that sends the invitations. Two that both think so send the same ones."""
    return next((key for key in in_turn(view, prefix) if key in answers and answers[key].witness), None)


def plan(
    view: View, council: Sequence[ServerEntry], answers: Mapping[bytes, Seen], vacant: Collection[int]
) -> list[Change]:
    """Fill every vacant slot at once. With none to fill, move one slot towards the servers that the roster prefers."""
    staying = {key for slot, key in enumerate(view.servers) if slot not in vacant}
    willing = [
        server
        for server in council
        if (server.key in staying or (server.key in answers and server.key not in view.servers))
        and not (server.key in answers and answers[server.key].leaving)
    ]
    cramped = {key for key, seen in answers.items() if seen.room <= 0 and seen.aim == seen.kept == NO_SLOT} - staying
    willing = [server for server in willing if vacant or server.key not in cramped]
    # A stand-in keeps its slot against all but the roster's first ten, since a move would copy every share.
    preferred = [server.key for server in council[:TOTAL_SHARES]]
    # Others go by their room, unless they are already on their way in.
    rooms = {key: seen.room if seen.aim == NO_SLOT else AMPLE_ROOM + 1 for key, seen in answers.items()}
    stand_ins = [server for server in willing if server.key not in preferred or server.key in cramped]
    stand_ins.sort(key=lambda server: (server.key not in staying, -rooms.get(server.key, 0)))
    willing = [server for server in willing if server not in stand_ins] + stand_ins
    wanted = [server.key for server in spread(willing, TOTAL_SHARES, ZONE_SHARES)]
    newcomers = {key: answers[key] for key in wanted if key not in staying}
    if urgent := _pair(view, sorted(vacant), newcomers):
        return [Change(slot, key, urgent=True) for slot, key in urgent]
    if any(seen.aim != NO_SLOT for key, seen in answers.items() if key in staying):
        return []
    unwanted = [slot for slot, key in enumerate(view.servers) if key not in wanted]
    # A preferred server that returns takes its own slot back from a stand-in, since it has most of those shares.
    kept = [seen.kept for key, seen in newcomers.items() if key in preferred and seen.kept != NO_SLOT]
    unwanted += [slot for slot in kept if view.servers[slot] not in preferred]
    return [Change(slot, key, urgent=False) for slot, key in _pair(view, unwanted, newcomers)[:1]]


def _pair(view: View, slots: list[int], newcomers: Mapping[bytes, Seen]) -> list[tuple[int, bytes]]:
    """Each newcomer gets the slot that it is working on, or else the one whose shares it once had, or else any."""
    pairs: dict[int, bytes] = {}
    # One that has bid is endorsed for no other slot.
    wishes = [(slot, key) for slot, key in enumerate(view.bidders) if key in newcomers]
    free = {key: seen for key, seen in newcomers.items() if key not in view.bidders}
    wishes += [(seen.aim, key) for key, seen in free.items()]
    wishes += [(seen.kept, key) for key, seen in free.items()]
    wishes += [(slot, key) for key in free for slot in slots]
    for slot, key in wishes:
        if slot in slots and slot not in pairs and key not in pairs.values():
            pairs[slot] = key
    return list(pairs.items())
