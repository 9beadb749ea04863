"""Taking back from a stolen device the caps that it knows.

The list of a member's aliases, which leads to all the rest, follows from a secret that the thief has. So it moves to a
key that also depends on the member's new device key. The keeper knows that one, but not the secret.

1. The aliases are copied to the new list.
2. The old list is deleted, on the very version that was copied.
3. Each device that has the new key finds its list gone, and goes over to the new one. No other message is needed, so
   nothing is lost wherever this is cut off.
4. Each alias is unshared. The fresh caps are then only in the new list.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tenfold.client.api.grid import connect
from tenfold.client.directory.aliases import Aliases
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.stored.rows import Rows
from tenfold.config.device import load_device
from tenfold.config.keys import KEYS_FILE
from tenfold.config.private import remove_durably, write_private
from tenfold.config.records import write_record
from tenfold.errors import (
    BadInputError,
    ConflictError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)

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
        known, reasons = await grid.aliases.directory.entries(), {}
        for entry in known:
            try:
                if await grid.aliases.get(entry.name) == entry.cap:  # It may have moved with another.
                    for _ in range(1 + bool(entry.next_cap)):  # The first run only finishes what the thief has seen.
                        await grid.path(f"{entry.name}:").unshare()
            except TenfoldError as error:
                reasons[entry.name] = error
        caps, old = await grid.aliases.all(), {entry.cap for entry in known}
    kept = {name: why for name, why in reasons.items() if caps.get(name) in old or not isinstance(why, BadInputError)}
    if not kept:
        remove_durably(home / UNFINISHED_FILE)
    return {name: str(why) for name, why in kept.items()}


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
