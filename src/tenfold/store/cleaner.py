"""Giving back space and memory: emptying packs that are largely dead, and folding loose nodes into maps."""

import itertools

from tenfold.store.packs import MIN_PACK_BYTES, Pack
from tenfold.store.parts import Parts
from tenfold.store.regions import regions_of

MIN_DEAD_BYTES = 128 << 10
BUSY_SLACK_BYTES = 32 << 20
BATCH_BYTES = 32 << 20
MAX_LOOSE_NODES = 600_000
"""In all rows together. Each takes about 45 bytes."""
FOLDED_AT_ONCE = 256
ROWS_PER_STEP = 64


def dead_bytes(parts: Parts) -> int:
    return sum(max(0, pack.dead) for pack in parts.packs.all.values())


def choose(parts: Parts, *, idle: bool, busy: bool) -> list[Pack]:
    """Packs worth emptying, deadest first. Waiting makes that cheaper, so a busy store is the least eager."""
    packs = parts.packs
    dead = dead_bytes(parts)
    tight = parts.free_bytes < dead
    if busy and not tight and dead < BUSY_SLACK_BYTES + packs.size // 4:
        return []
    fraction = 1 / 8 if idle or tight else 3 / 4 if busy else 1 / 2
    staging = {extent.pack for extent in parts.staged}
    chosen = [
        pack
        for pack in packs.all.values()
        if pack.dead > max(MIN_DEAD_BYTES, pack.size * fraction)
        and pack.number not in staging
        and (pack is packs.filling or pack.live)
    ]
    return sorted(chosen, key=lambda pack: pack.live / pack.size)


async def clean(parts: Parts, chosen: list[Pack], *, idle: bool) -> bool:
    """False if some had to be left for lack of room. What only idleness made worthwhile ends with the next save."""
    all_fitted, saves = True, parts.saves
    if parts.packs.filling in chosen:
        parts.packs.filling = None
    while chosen and not (idle and parts.saves != saves):
        # Moving a record also rewrites its map and its row.
        volume = parts.volume
        room = (volume.disk.free_bytes() + volume.ballast_bytes - parts.packs.buffered_bytes - parts.dirty_bytes) // 2
        batch = [chosen.pop(0)]
        while chosen and sum(pack.live for pack in batch) + chosen[0].live < min(room, BATCH_BYTES):
            batch.append(chosen.pop(0))
        all_fitted &= all(pack.live < room for pack in batch)
        if batch := [pack for pack in batch if 0 < pack.live < room]:
            await _empty(parts, batch)
            await _checkpoint(parts)
    return all_fitted


async def _empty(parts: Parts, batch: list[Pack]) -> None:
    victims = {pack.number for pack in batch}
    users = await _users(parts, victims)
    for pack in batch:
        if pack.live > MIN_PACK_BYTES // 16:
            await parts.packs.prefetch(pack)
    for index in users:
        for region in regions_of(parts.files.get(index)):
            await parts.regions.move(index, region, victims)
            await parts.regions.fold(index, region, only_if_due=True)
            parts.files.touch(parts.files.get(index))
            await parts.packs.pace()


async def _users(parts: Parts, victims: set[int]) -> list[bytes]:
    users = []
    for step, index in enumerate(list(parts.heads.rows)):
        if (row := parts.heads.row(index)) and not victims.isdisjoint(row.used):
            users.append(index)
        if not step % ROWS_PER_STEP:
            await parts.volume.breathe()
    for index, file in parts.files.busy.items():
        if victims.isdisjoint(file.used) and any(not victims.isdisjoint(kept.packs) for kept in file.lasting()):
            users.append(index)
    return users


def has_too_many_nodes(parts: Parts) -> bool:
    return parts.heads.loose_nodes > MAX_LOOSE_NODES


async def fold_oldest(parts: Parts) -> None:
    for index in list(itertools.islice(parts.heads.loose, FOLDED_AT_ONCE)):
        for region in regions_of(parts.files.get(index)):
            await parts.regions.fold(index, region, only_if_due=False)
            parts.files.touch(parts.files.get(index))
            await parts.packs.pace()
    await _checkpoint(parts)


async def _checkpoint(parts: Parts) -> None:
    number = parts.wanted_checkpoint = parts.files.next_checkpoint
    parts.wake()
    await parts.checkpoints.reach(number)
