"""Joining two rosters of which neither descends from the other, because one was signed from an outdated folder.

What only one of them has changed since they parted stays changed. Without the roster at which they parted nobody can
tell what that is, and the result shuts out whoever either shuts out. A server that only one of them had ended has gone
on signing in the other, so it ends only with the result.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from tenfold.protocol.membership.placement import free_spot
from tenfold.protocol.membership.roster import EIGHT_SIGN_FROM, Roster, ServerEntry, ServerKeys

SHUT_OUT_AGAIN = "shut-out-again"
"""A section of one roster alone: the start of each key that it was told to revoke, and found revoked already."""
_START_BYTES = 6
_SETTABLE = "address", "capacity_bytes", "zone", "contact"
_AMENDABLE = "revoked", "quotas", "device_keys", "features", "successions"


def noting_repeats(sections: Mapping[str, bytes], keys: Iterable[bytes] = ()) -> dict[str, bytes]:
    """The next roster's sections. Another copy of the folder may have let these keys in again."""
    starts = b"".join(key[:_START_BYTES] for key in keys)
    kept = {name: value for name, value in sections.items() if name != SHUT_OUT_AGAIN}
    return kept | ({SHUT_OUT_AGAIN: starts} if starts else {})


def parted_at(one: Roster, other: Roster) -> int:
    """The serial of the last roster from which both descend."""
    return max((serial for serial, _ in one.line & other.line), default=min(one.traced_from, other.traced_from))


def merged(
    own: Roster, grid: Roster, device_keys: Mapping[bytes, bytes], salt: bytes, earlier: Sequence[Roster] = ()
) -> Roster:
    """A roster that continues both. Where both may have changed a value, `grid` counts.

    `earlier` are those of their ancestors that are at hand.
    """
    parted, common = parted_at(own, grid), own.line & grid.line
    base = next((one for one in earlier if one.serial == parted and (parted, one.mark) in common), None)
    serial = max(own.serial, grid.serial)
    servers = [
        _entry(own.by_key.get(server.key, server), server, base.by_key.get(server.key) if base else None, serial + 1)
        for server in grid.servers
    ]
    recalled = _recalled(base, own, grid, earlier) | _recalled(base, grid, own, earlier) if base else frozenset()
    quotas = {key: quota for key, quota in grid.quotas.items() if not base or base.quotas.get(key) != quota}
    for server in own.servers:
        if server.key not in grid.by_key:
            servers.append(replace(server, spot=free_spot(servers), gains=(), sheds=()))
    both = replace(
        grid,
        serial=serial,
        least_bits=max(own.placement.bits, grid.placement.bits),
        reaches=larger(own.reaches_so_far(), grid.reaches_so_far()),
        ends={key: end for key, end in larger(own.ends, grid.ends).items() if key in own.ends and key in grid.ends},
    )
    if own.eight_sign_from != grid.eight_sign_from:  # Four may have signed in the other line, so it starts anew.
        both = replace(both, sections={name: raw for name, raw in both.sections.items() if name != EIGHT_SIGN_FROM})
    roster = both.amended(
        salt,
        servers=tuple(servers),
        revoked=tuple(key for key in dict.fromkeys([*grid.revoked, *own.revoked]) if key not in recalled),
        quotas=grid.quotas | own.quotas | quotas,
        device_keys=dict(device_keys),
        features=tuple(sorted({*own.features, *grid.features})),
        successions=grid.successions or own.successions,
        sections=noting_repeats(_sections(own, grid, base)),
    )
    return replace(
        roster, ancestors=tuple(sorted(own.line | grid.line)), traced_from=max(own.traced_from, grid.traced_from)
    )


def _sections(own: Roster, grid: Roster, base: Roster | None) -> dict[str, bytes]:
    untouched = {name for name, raw in grid.sections.items() if base and base.sections.get(name) == raw}
    return own.sections | grid.sections | {name: raw for name, raw in own.sections.items() if name in untouched}


def _recalled(base: Roster, by: Roster, other: Roster, earlier: Sequence[Roster]) -> frozenset[bytes]:
    """The keys that one line has let back in, if the other cannot have done so too and then shut them out again."""
    at_hand = {(one.serial, one.mark): one for one in (*earlier, other)}
    if not (since := other.line - base.line) <= at_hand.keys():
        return frozenset()
    later = [at_hand[name] for name in since]
    if any(_repeats(one, before) for one in later for before in (base, *later)):
        return frozenset()
    starts = b"".join(one.sections.get(SHUT_OUT_AGAIN, b"") for one in later)
    again = {starts[at : at + _START_BYTES] for at in range(0, len(starts), _START_BYTES)}
    let_in = (base.barred - by.barred).intersection(*(one.barred for one in later))
    return frozenset(key for key in let_in if key[:_START_BYTES] not in again)


def _repeats(roster: Roster, before: Roster) -> bool:
    """Whether it came next and changed nothing, as when release 0.6.0 shut a key out again, without saying which."""
    is_same = SHUT_OUT_AGAIN not in roster.sections and all(
        getattr(roster, field) == getattr(before, field) for field in _AMENDABLE
    )
    return roster.serial == before.serial + 1 and is_same and _as_asked(roster) == _as_asked(before)


def _as_asked(roster: Roster) -> list[ServerEntry]:
    """Its servers, without what any roster may change unasked."""
    return [replace(server, handicaps=(), gains=(), sheds=()) for server in roster.servers]


def _entry(own: ServerEntry, grid: ServerEntry, base: ServerEntry | None, serial: int) -> ServerEntry:
    unchanged = [field for field in _SETTABLE if base and getattr(grid, field) == getattr(base, field)]
    return replace(
        grid,
        retired=grid.retired or own.retired,
        keys=_keys(own.keys, grid.keys, serial),
        **{field: getattr(own, field) for field in unchanged},
    )


def _keys(own: ServerKeys, grid: ServerKeys, serial: int) -> ServerKeys:
    """A key that only this side has replaced has gone on signing in the other, so it ends with the result."""
    if {*own.later} <= {*grid.later}:
        return replace(grid, own=grid.own or (own.own if own.later == grid.later else None))
    return replace(own, later=(*grid.later, (serial, own.later[-1][1])))


def larger(one: dict[bytes, int], other: dict[bytes, int]) -> dict[bytes, int]:
    return {key: max(one.get(key, 0), other.get(key, 0)) for key in one | other}
