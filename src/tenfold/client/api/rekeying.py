"""Taking back from a stolen device the caps that it knows.

The list of a member's aliases, which leads to all the rest, follows from a secret that the thief has. So it moves to a
key that also depends on the member's new device key. The keeper knows that one, but not the secret.

1. The aliases are copied to the new list.
2. The old list is deleted, on the very version that was copied.
3. Each device that has the new key finds its list gone, and goes over to the new one. No other message is needed, so
   nothing is lost wherever this is cut off.
4. Each directory that was made for its alias is unshared. The fresh caps are then only in the new list. Any other
   directory may lie in a colleague's tree, which would lose it, so it moves only as a part of one of those.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tenfold.client.api.grid import Grid, connect
from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.walking import Place, Walk
from tenfold.client.directory.unshare.outward_links import indexes_inside
from tenfold.config.device import load_device
from tenfold.config.keys import KEYS_FILE
from tenfold.config.private import remove_durably, write_private
from tenfold.config.records import write_record
from tenfold.errors import (
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.deed import owner_of

UNFINISHED_FILE = "taking-caps-back"
_ATTEMPTS = 8
_FOLLOWING_S = 10


def is_exposed(home: Path) -> bool:
    """Whether caps have yet to be taken back from the last device that was shut out, as far as this one knows."""
    keys = load_device(home).keys
    return keys.lists_seed != keys.device_seed or (home / UNFINISHED_FILE).exists()


async def follow_aliases(home: Path) -> None:
    """If the device's list has been deleted, it goes over to the newest that one of its keys leads to.

    If the servers cannot tell, it stays. Whoever later meets the deleted list is told to repeat `rekey`.
    """
    keys = load_device(home).keys
    if keys.device_seed == keys.lists_seed:
        return
    with suppress(UnavailableError, RefusedError):
        async with connect(home, timeout_s=_FOLLOWING_S) as grid:
            with suppress(DeletedError):
                await grid.aliases.directory.file.stat()
                return
            for seed in keys.device_seed, *reversed(keys.former_seeds):
                moved = replace(keys, lists_seed=seed)
                with suppress(NotFoundError):
                    await Aliases(grid, moved.lists_secret).directory.file.stat()
                    return write_record(home / KEYS_FILE, moved)


async def take_caps_back(home: Path) -> dict[str, str]:
    """Returns the aliases that still have a cap which the thief knows, each with the reason."""
    device = load_device(home)
    assert device.identity.device
    if device.roster.device_keys.get(device.identity.key) != device.identity.device.key:
        raise RefusedError("no cap was taken back; repeat this once the cooperative has published its roster")
    write_private(home / UNFINISHED_FILE, b"")
    if device.keys.lists_seed != device.keys.device_seed:
        moved = replace(device.keys, lists_seed=device.keys.device_seed)
        async with connect(home) as grid:
            await _move_list(grid.aliases, Aliases(grid, moved.lists_secret))
        write_record(home / KEYS_FILE, moved)
    async with connect(home) as grid:
        known, tops, failures = await grid.aliases.directory.entries(), await grid.aliases.tops(), {}
        for entry in known:
            try:
                if entry.cap in tops and await grid.aliases.get(entry.name) == entry.cap:  # It may have moved already.
                    await _refuse_if_linked(grid, entry.write_cap)
                    for _ in range(1 + bool(entry.next_cap)):  # The first run only finishes what the thief has seen.
                        await grid.path(f"{entry.name}:").unshare()
            except TenfoldError as error:
                failures[entry.name] = str(error)
        old = {entry.cap for entry in known}
        kept = {
            name: failures.get(name, reason)
            for name, cap in (await grid.aliases.all()).items()
            if (name in failures or cap in old) and (reason := await _why_left(grid, name, cap))
        }
    if not kept:
        remove_durably(home / UNFINISHED_FILE)
    return kept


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


async def _why_left(grid: Grid, alias: str, cap: Cap) -> str | None:
    """None if the cap opens nothing."""
    try:
        header = await grid.file(cap).own_header()
    except TenfoldError as error:
        return None if isinstance(error, DeletedError) else f"{alias}: could not be read: {error}"
    if owner_of(header.deed).key != grid.peers.identity.admission.key:
        return f"{alias}: is another member's, so ask them to unshare it"
    return f"{alias}: may lie in a colleague's tree, which would lose it; unshare it by its path there, if it has one"


async def _move_list(old: Aliases, new: Aliases) -> None:
    async def copy(entries: list[Entry], rows: Rows) -> None:
        """It replaces nothing: another device may have done all this, and put a fresh cap there."""
        for entry in entries:
            if not (there := await rows.get(entry.name)):
                await rows.set(entry.name, entry)
            elif entry.cap and (there.cap, there.next_cap) != (entry.cap, entry.next_cap):
                name = f"{entry.name[:40]}-{entry.cap.index[:4].hex()}"
                await rows.set(name, entry.but(name=name))

    for _ in range(_ATTEMPTS):
        if not await old.all():  # That refuses a list which has moved already.
            await old.make()
        await new.make()
        version = (await old.directory.file.stat()).version
        await new.directory.edit(partial(copy, await old.directory.entries()))
        with suppress(ConflictError):
            await old.directory.file.delete(if_version=version)
            return
    raise ConflictError("your aliases keep changing, so no cap was taken back; stop your other devices, and try again")
