"""Erasing the history of a file that was deleted only because another was renamed over it, and what erasing leaves.

Such a deletion has a history section, so holders keep the file's versions. A later deletion without one ends that.

A name's pointer lists those files, but keeps only so many versions. So each also names the one before it. Versions
expire oldest first, which leaves that chain whole for as long as there is anything to erase.
"""

from contextlib import suppress

from tenfold.base.times import show_time
from tenfold.base.waiting import together
from tenfold.client.history.listing import Past
from tenfold.client.write.announcer import Announcer
from tenfold.client.write.author import Author
from tenfold.errors import BygoneError, NotFoundError
from tenfold.format import pointer
from tenfold.format.caps import Cap
from tenfold.format.statements import Header
from tenfold.peers.peers import Peers
from tenfold.protocol.file import holding, twins
from tenfold.protocol.wire.features import PROTOCOL_6

_FILES_AT_ONCE = 16


def still_held(peers: Peers) -> str:
    """A sentence for whoever erases something now, unless the grid holds nothing yet."""
    if PROTOCOL_6 not in peers.groups.roster.features:
        return ""
    ends = show_time(holding.last_copy_goes_s(peers.host.wall_us() // 10**6) * 10**6)
    return f"Those who could change it can still read what was there at midnight (UTC). The last copy goes on {ends}."


async def erase_under_old_key(past: Past, header: Header, announcer: Announcer, seen: tuple[Cap, ...] = ()) -> None:
    """What a file left there when someone was removed from its share. It goes first, since nothing else leads there."""
    if (cap := pointer.old_key(header, past.cap)) and cap not in seen:
        old, seen = past._replace(cap=cap), (*seen, past.cap, cap)
        with suppress(NotFoundError, BygoneError):
            for one in await old.replaced():
                with suppress(NotFoundError, BygoneError):
                    await erase_if_deleted(past._replace(cap=one), announcer, seen)
            await erase_if_deleted(old, announcer, seen)


async def erase_if_deleted(past: Past, announcer: Announcer, seen: tuple[Cap, ...] = ()) -> Header:
    """The file is deleted either way, so the later deletion may be called saved before seven have it."""
    cap, finder = past.cap.write_cap(), past.finder_of(past.cap)
    header = (await finder.find())[0].header
    if header.deleted:
        if header.history:
            await erase_under_old_key(past, header, announcer, seen)
            header = Author(finder, cap.signer).sign_deletion(header.sequence + twins.SPAN)
        await announcer.make_final(cap.signer, header)
    return header


async def unlisted_predecessors(name: Past, listed: list[Cap]) -> list[Cap]:
    """The files that have ended under a pointer's name besides those that it lists, each ahead of its successor."""

    async def before(cap: Cap) -> Cap | None:
        with suppress(NotFoundError, BygoneError):
            versions = await name._replace(cap=cap).own()
            return next(filter(None, (pointer.predecessor(one.header, name.cap.write_cap()) for one in versions)), None)
        return None

    name = name._replace(with_expired=True)
    if not (len(listed) > 1 and any(one.names_unlisted for one in await name.own())):
        return []
    level, found, seen = listed, list[Cap](), {name.cap, *listed}
    while level:
        earlier = await together(map(before, level), min(len(level), _FILES_AT_ONCE))
        level = [cap for cap in dict.fromkeys(earlier) if cap and cap not in seen]
        seen.update(level)
        found += level
    return found[::-1]
