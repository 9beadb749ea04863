"""Empties packs that are largely dead. It only marks files: the checkpoint moves their bytes."""

import logging

import msgspec

from tenfold.store.checkpoint import Note
from tenfold.store.errors import DamagedError
from tenfold.store.packs import MIN_PACK_BYTES, OFFSET_BITS, Pack
from tenfold.store.pages import ROOT_KEY
from tenfold.store.parts import Parts

logger = logging.getLogger("tenfold.store")

MIN_DEAD_BYTES = 128 << 10
BUSY_SLACK_BYTES = 32 << 20
BATCH_BYTES = 8 << 20
LIKELY_NOTE_BYTES = 4096


def choose(parts: Parts, *, idle: bool, busy: bool) -> list[Pack]:
    """Packs worth emptying, deadest first. Waiting makes that cheaper, so a busy store is the least eager."""
    packs = parts.packs
    dead = packs.size - sum(pack.live for pack in packs.all.values())
    tight = parts.free_bytes < dead
    if busy and not tight and dead < BUSY_SLACK_BYTES + packs.size // 4:
        return []
    fraction = 1 / 8 if idle or tight else 3 / 4 if busy else 1 / 2
    staging = {number for extent in parts.staged for number in extent.packs}
    chosen = [
        pack
        for pack in packs.all.values()
        if pack.size - pack.live > max(MIN_DEAD_BYTES, pack.size * fraction)
        and pack.number not in staging
        and (pack in packs.filling or pack.live)
    ]
    return sorted(chosen, key=lambda pack: pack.live / pack.size)


async def clean(parts: Parts, chosen: list[Pack], *, idle: bool) -> bool:
    """False if some had to be left for lack of room. What only idleness made worthwhile ends with the next save."""
    packs, all_fitted, saves = parts.packs, True, parts.saves
    for pack in chosen:
        packs.seal(pack)
    while chosen and not (idle and parts.saves != saves):
        # Moving a record also rewrites the pages above it.
        room = (parts.volume.disk.free_bytes() + parts.volume.ballast_bytes - 2 * parts.dirty_bytes) // 3
        batch = [chosen.pop(0)]
        while chosen and sum(pack.live for pack in batch) + chosen[0].live < min(room, BATCH_BYTES):
            batch.append(chosen.pop(0))
        all_fitted &= all(pack.live < room for pack in batch)
        batch = [pack for pack in batch if 0 < pack.live < room]
        packs.victims = {pack.number for pack in batch}
        for pack in batch:
            await _mark_users(parts, pack)
        if batch:
            await _checkpoint(parts)
        packs.victims = set()
    return all_fitted


async def _checkpoint(parts: Parts) -> None:
    number = parts.wanted_checkpoint = parts.files.next_checkpoint
    parts.wake()
    await parts.checkpoints.reach(number)


async def _mark_users(parts: Parts, pack: Pack) -> None:
    if pack.live > MIN_PACK_BYTES // 16:
        await parts.packs.prefetch(pack)
    marked = 0
    for index, keys in sorted((await _users(parts, pack)).items()):
        file = await parts.load(index, keep=False)
        if pack.number in file.packs or file.place >> OFFSET_BITS == pack.number:
            file.moves |= keys
            parts.files.touch(file)
            marked += file.packs.get(pack.number, 0) + file.row_bytes
        if marked > BATCH_BYTES:
            marked = 0
            await _checkpoint(parts)
        await parts.volume.breathe()


async def _users(parts: Parts, pack: Pack) -> dict[bytes, set[int]]:
    """Every file that has ever used the pack, with the keys of the pages that did."""
    users: dict[bytes, set[int]] = {}
    place = pack.notes
    try:
        while place:
            note = msgspec.msgpack.decode(await parts.packs.read_blob(place, LIKELY_NOTE_BYTES), type=Note)
            for index, keys in note.files.items():
                users.setdefault(index, {ROOT_KEY}).update(keys)
            place = note.previous
            await parts.volume.breathe()
    except DamagedError as error:
        if pack.live:
            logger.warning("%s stays until nothing in it is needed: %s", pack.name, error)
    return users
