"""Taking back from a stolen device the caps that it knows.

The list of a member's aliases, which leads to all the rest, follows from a secret that the thief has. So it moves to a
key that also depends on the member's new device key. The keeper knows that one, but not the secret.

1. The aliases are copied to the new list. If the thief has deleted or spoilt the old one, its last held version counts.
2. The old list is deleted, on the very version that was copied. One that is unavailable, by a thief's work or an
   outage, cannot be. It gets a *farewell* instead: an empty file whose key the thief lacks. If only an
   earlier version could be copied, it gets none and is named. The next run then adds what is missing, if it can.
3. Each device that has the new key finds its list gone, or that file, and goes over to the new one. Both come after the
   copy, so nothing is lost wherever this is cut off.
4. Each directory that was made for its alias is unshared. The fresh caps are then only in the new list. Any other
   directory may lie in a colleague's tree, which would lose it, so it moves only as a part of one of those.
   Links that lead out of a tree are kept and named, since refusing it would leave the thief all the rest.
5. A thief can make an unsharing fail. So step 1 marks each such alias as being unshared, and only a finished unsharing
   removes the mark. Until then, a restore builds a new tree under fresh keys: see `history/roots.py`.

`sharing/after_theft.py` says what becomes of the shares of named people.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from itertools import takewhile
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid, connect
from tenfold.client.api.own_lists import leave_all
from tenfold.client.directory.aliases import Aliases, is_top
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.directory.unshare.outward_links import indexes_inside, weaken_removed
from tenfold.client.history.names import Names
from tenfold.client.history.roots import aside_name
from tenfold.client.sharing.after_theft import accepted_grants
from tenfold.client.sharing.receiving import Receiving
from tenfold.config.device import load_device
from tenfold.config.keys import KEYS_FILE, Keys
from tenfold.config.private import remove_durably
from tenfold.config.records import read_record, write_record
from tenfold.errors import (
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap
from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import owner_of

log = logging.getLogger(__name__)

UNFINISHED_FILE = "taking-caps-back"
_ATTEMPTS = 8
_FOLLOWING_S = 10


class _Progress(Struct):
    """What lets a second run leave alone all that is safe by then. Files are named by their indexes."""

    device_key: bytes
    """A later theft makes all the rest void."""
    known: list[bytes] = []
    """Those of the aliases and outward links that the thief could read."""
    fresh: list[bytes] = []
    """All that was in the trees when they were unshared. Doing so again would erase their new history."""

    unread_list: bytes = b""
    """The secret of a former list of aliases whose newest version has not been copied."""

    def add(self, caps: Iterable[Cap | None]) -> None:
        self.known = sorted({*self.known, *(cap.index for cap in caps if cap)})


def is_exposed(home: Path) -> bool:
    """Whether caps have yet to be taken back from the last device that was shut out, as far as this one knows."""
    keys = load_device(home).keys
    return keys.lists_seed != keys.device_seed or (home / UNFINISHED_FILE).exists()


async def follow_aliases(home: Path) -> None:
    """If the device's list has been given up, it goes over to the newest that one of its keys leads to.

    If the servers cannot tell, it stays. Whoever later meets the deleted list is told to repeat `rekey`.
    """
    keys = load_device(home).keys
    if keys.device_seed == keys.lists_seed:
        return
    with suppress(UnavailableError, RefusedError):
        async with connect(home, timeout_s=_FOLLOWING_S) as grid:
            if await _is_given_up(grid, keys) and (moved := await _with_living_list(grid, keys)):
                write_record(home / KEYS_FILE, moved)


async def _is_given_up(grid: Grid, keys: Keys) -> bool:
    for seed in takewhile(keys.lists_seed.__ne__, (keys.device_seed, *reversed(keys.former_seeds))):
        with suppress(UnavailableError):
            await _farewell(grid, replace(keys, lists_seed=seed)).stat()
            return True
    with suppress(DeletedError):
        await grid.aliases.directory.file.stat()
        return False
    return True


def _farewell(grid: Grid, moved: Keys) -> File:
    """It exists once the device's list has been copied to the one of these keys, if it could not be deleted."""
    return grid.file(WriteCap(tagged_hash("farewell", moved.lists_secret + grid.aliases.directory.cap.index)))


async def _with_living_list(grid: Grid, keys: Keys) -> Keys | None:
    for seed in keys.device_seed, *reversed(keys.former_seeds):
        moved = replace(keys, lists_seed=seed)
        with suppress(NotFoundError):
            await Aliases(grid, moved.lists_secret).directory.file.stat()
            return moved
    return None


async def note_former_key(home: Path, former: Keys) -> None:
    """A successor's code lacks the device keys that a former keeper made, and the list may be under one of those."""
    keys = load_device(home).keys
    seeds = dict.fromkeys((*former.former_seeds, former.device_seed, *keys.former_seeds))
    write_record(home / KEYS_FILE, replace(keys, former_seeds=tuple(seeds)))
    await follow_aliases(home)


async def take_caps_back(home: Path) -> dict[str, str]:
    """Returns the aliases and links that still have a cap which the thief knows, each with the reason."""
    device, notes = load_device(home), home / UNFINISHED_FILE
    assert device.identity.device
    if device.roster.device_keys.get(device.identity.key) != device.identity.device.key:
        raise RefusedError("no cap was taken back; repeat this once the cooperative has published its roster")
    progress = _Progress(device.identity.device.key)
    with suppress(TenfoldError, OSError):  # Without its notes, it takes every cap for one that the thief knows.
        if (noted := read_record(notes, _Progress)).device_key == progress.device_key:
            progress = noted
    write_record(notes, progress)
    is_unread = False
    if device.keys.lists_seed != device.keys.device_seed:
        moved = replace(device.keys, lists_seed=device.keys.device_seed)
        async with connect(home) as grid:
            await leave_all(grid, moved.lists_secret)  # Once the aliases have moved, a repeat no longer comes here.
            is_unread = not await _move_list(grid, moved)
            write_record(notes, progress := replace(progress, unread_list=grid.secret * is_unread))
        write_record(home / KEYS_FILE, moved)
    async with connect(home) as grid:
        if progress.unread_list and not is_unread:
            await _read_again(grid, progress)
            write_record(notes, progress)
        entries, tops, failures = await grid.aliases.directory.entries(), await grid.aliases.tops(), {}
        if not progress.known:
            progress.add([cap for entry in entries for cap in (entry.cap, entry.next_cap)])
            progress.add(await accepted_grants(grid))
            write_record(notes, progress)
        for entry in entries:
            if entry.cap not in tops:
                continue
            try:
                if entry.write_cap.index in progress.fresh and not entry.next_cap:
                    await _refuse_if_grown(grid, entry, set(progress.fresh))
                elif await grid.aliases.get(entry.name) == entry.cap:  # It may have moved already.
                    await _refuse_if_linked(grid, entry.write_cap)
                    progress.add((await _links_out(grid, entry.name)).values())
                    write_record(notes, progress)
                    for _ in range(1 + bool(entry.next_cap)):  # The first run only finishes what the thief has seen.
                        await grid.path(f"{entry.name}:").unshare(links="keep", is_stolen=True)
                    progress.add((await _links_out(grid, entry.name)).values())  # The thief may have added one.
                    await weaken_removed(grid, top := (await grid.aliases.get(entry.name)).write_cap())
                    progress.fresh += indexes_inside(top, await Walk(grid).through([Place.of(top)]))
                    write_record(notes, progress)
            except TenfoldError as error:
                failures[entry.name] = str(error)
        kept = await _still_open(grid, progress, failures)
    if is_unread:
        kept["your newest aliases"] = "their list could not be read; repeat this before you run 'rekey' elsewhere"
    if not kept:
        remove_durably(notes)
    return kept


async def _read_again(grid: Grid, progress: _Progress) -> None:
    """Finishes the move of a list. If it still cannot be read, that is taken for a thief's work."""
    old = Aliases(grid, progress.unread_list).directory
    try:
        entries, version = await old.entries_with_version()
    except TenfoldError as error:
        if not isinstance(error, DeletedError):
            log.warning("your former aliases cannot be read, so give --unshare on each device: %s", error)
        return
    alive = [one for one in entries if one.cap and await _why_left(grid, "", one.cap)]  # The rest have fresh keys now.
    await grid.aliases.directory.edit(partial(_copy, alive))
    if progress.known:
        progress.add(cap for entry in alive for cap in (entry.cap, entry.next_cap))
    await old.file.delete(if_version=version or None)
    progress.unread_list = b""


async def _still_open(grid: Grid, progress: _Progress, failures: dict[str, str]) -> dict[str, str]:
    known, fresh, kept, newer = set(progress.known), set(progress.fresh), {}, []
    for name, top in (await grid.aliases.all()).items():
        links = await _links_out(grid, name) if top.index in fresh else {}
        for place, cap in {f"{name}:": top, **links}.items():
            key = place if place in links else name
            if key in failures or cap.index in known:
                if why := await _why_left(grid, place, cap):
                    kept[key] = failures.get(key, why)
            elif cap.index not in fresh and await _why_left(grid, place, cap):
                newer.append(key)
    for offer in await Receiving(grid.aliases, grid.secret).receive():
        if offer.cap.index in known:
            kept[f"what {offer.owner} shares"] = "ask them to run 'tenfold share forget' for you, and to share it again"
    if newer and not kept:  # Removing an alias or a link does not close what it led to.
        for index in known:
            if await _why_left(grid, "", VerifyCap(index)):
                return dict.fromkeys(newer, "it may be part of what an earlier run named, which is still open")
    return kept


async def _refuse_if_grown(grid: Grid, alias: Entry, fresh: set[bytes]) -> None:
    """Nothing tells a new file from one that was moved in, and has kept a key which the thief could read.

    One that has been in a share since, or was given out, may have shown its fresh key there. So may any hard link.
    """
    items = (await Walk(grid).through([Place.of(alias.write_cap)])).items
    for path, entry in [(".", alias.but(owned=True))] * alias.given + [(item.path, item.entry) for item in items]:
        if entry.counted and (entry.may_be_known or entry.register or any(c.index not in fresh for c in entry.caps)):
            raise RefusedError(
                f"it has new, linked or shared files since it was unshared, such as {path!r}, whose caps the"
                f" thief may have read; run 'tenfold unshare {alias.name}:', which erases its history again"
            )


async def _links_out(grid: Grid, alias: str) -> dict[str, Cap]:
    """By path. What they lead to does not move with the alias's tree."""
    if not isinstance(top := await grid.aliases.get(alias), WriteCap):
        return {}
    walk = await Walk(grid).through([Place.of(top)])
    inside, caps = indexes_inside(top, walk), {item.path: item.entry.cap for item in walk.items if not item.removed_us}
    return {
        f"{alias}:{at}": cap
        for at, cap in caps.items()
        if isinstance(cap, ReadCap | WriteCap) and cap.index not in inside
    }


async def _refuse_if_linked(grid: Grid, top: WriteCap) -> None:
    """An unsharing mends only the links in its own tree. A fresh cap in any other might be read by the thief."""
    walk = await Walk(grid).through([Place.of(top)])
    inside, everything = indexes_inside(top, walk), Walk(grid, links=True)
    for alias, cap in (await grid.aliases.all()).items():
        if isinstance(cap, WriteCap) and cap.directory:
            seen = len(everything.items)
            for item in (await everything.through([Place.of(cap)])).items[seen:]:
                is_outside = item.place.trash not in walk.places and not item.removed_us
                if is_outside and not item.entry.counted and item.entry.cap and item.entry.cap.index in inside:
                    raise RefusedError(f"unsharing it would break the link {f'{alias}:{item.path}'!r}")


async def _why_left(grid: Grid, place: str, cap: Cap) -> str | None:
    """None if the cap opens nothing."""
    try:
        header = await grid.file(cap).own_header()
    except TenfoldError as error:
        return None if isinstance(error, DeletedError) else f"{place} could not be read: {error}"
    if owner_of(header.deed).key != grid.peers.identity.admission.key:
        return f"{place} is another member's, so ask them to unshare it"
    return f"{place} may lie in a colleague's tree, which would lose it; unshare it by its path there, if it has one"


async def _held_if_spoilt(grid: Grid, keys: Keys) -> tuple[list[Entry], bool, bool] | None:
    """The aliases in the newest version of the list that can be read, unless that is the current one.

    With whether the later ones are surely of no use. One that is only unavailable may come back.
    Then whether it is the newest that there is.
    After a succession, a list that was deleted long ago may have moved to a key of the former keeper's instead.
    """
    directory, names = grid.aliases.directory, Names(grid)
    try:
        await directory.entries()
    except TenfoldError as error:
        is_deleted = isinstance(error, DeletedError)
        if isinstance(error, NotFoundError) and not is_deleted:
            return None
        versions = await directory.file.past._replace(with_held=True).known()
        may_have_moved = grid.peers.groups.roster.term and not versions[1:]
        if is_deleted and (may_have_moved or await _with_living_list(grid, keys)):
            return None
        is_sure = is_deleted or not isinstance(error, UnavailableError)
        if not is_sure:
            with suppress(UnavailableError):  # Seven holders have just answered, so an outage would be over.
                await directory.entries()
                return None
        for version in [one for one in reversed(versions) if one.has_content]:
            try:
                return (
                    await names.entries_in(version, version.time_us),
                    is_sure,
                    version is versions[-1] and not version.is_only_held,
                )
            except TenfoldError as failure:
                is_sure &= not isinstance(failure, UnavailableError)
        if is_sure:
            return [], True, False
        raise
    return None


async def _copy(entries: list[Entry], rows: Rows) -> None:
    """It replaces nothing: another device may have done all this, and put a fresh cap there."""
    for entry in (one.but(is_unsharing=True) if is_top(one) else one for one in entries):
        if not (there := await rows.get(entry.name)):
            await rows.set(entry.name, entry)
        elif entry.cap and (there.cap, there.next_cap) != (entry.cap, entry.next_cap):
            await rows.set(name := aside_name(entry), entry.but(name=name))


async def _move_list(grid: Grid, keys: Keys) -> bool:
    """Returns False if a later version than the one that it has copied may yet become readable."""
    old, new = grid.aliases, Aliases(grid, keys.lists_secret)
    for _ in range(_ATTEMPTS):
        if found := await _held_if_spoilt(grid, keys):
            held, is_sure, is_newest = found
            await new.make()
            await new.directory.edit(partial(_copy, held))
            if is_sure:
                with suppress(RefusedError):  # A header that this release does not understand cannot be built on.
                    await grid.file(old.directory.cap).delete(missing_ok=True, itself=True)
                    return True
            elif not is_newest:
                return False
            await making(lambda sections: _farewell(grid, keys).create(b"", None, new_key=False, sections=sections))
            return True
        if not await old.all():  # That refuses a list which has moved already.
            await old.make()
        await new.make()
        version = (await old.directory.file.stat()).version
        await new.directory.edit(partial(_copy, await old.directory.entries()))
        with suppress(ConflictError):
            await old.directory.file.delete(if_version=version)
            return True
    raise ConflictError("your aliases keep changing, so no cap was taken back; stop your other devices, and try again")
