"""A map that scattered edits have made large is read a page at a time."""

import asyncio

import pytest

from tenfold.store import trees
from tenfold.store.cells import encoded_bytes
from tenfold.store.packs import OFFSET_BITS, name_of
from tests.simulation.disk import SimDisk
from tests.store.machine import check_live_bytes, simulate
from tests.store.model import SHARE
from tests.store.test_damage import large_file, unsound_chunks

CHUNKS = 1024


async def scattered_file(machine):
    """With its map and that one's pages."""
    file = await large_file(machine, CHUNKS)
    store = await machine.start()
    await machine.run(file.edit(store, CHUNKS, runs=[(at, 1) for at in range(0, CHUNKS, 2)]))
    await machine.run(file.edit(store, CHUNKS, runs=[(501, 1)]))
    await asyncio.sleep(60)
    await machine.run(check_live_bytes(store))
    map_ = store._files.use(file.index).versions[file.head.header.id, SHARE].tree.map
    pages = list(trees.survey(await machine.run(store._parts.maps.load(map_)), 0)[1])
    await machine.run(store.close())
    return file, map_, pages


def test_a_chunk_needs_one_page_and_the_map_shares_no_pack_with_records(monkeypatch):
    async def scenario(machine):
        file, map_, _ = await scattered_file(machine)
        store, machine.drive.cached = await machine.start(), 0
        await machine.run(store.load(file.index))
        monkeypatch.setattr(SimDisk, "read", lambda *where: lengths.append(where[-1]) or plain_read(*where))
        await machine.run(store.read_with_proof(file.index, file.head.header.id, SHARE, 700, 1))
        assert len(lengths) == 3 and sum(lengths) < 32 << 10
        for version in list(file.versions)[-2:]:
            await machine.run(file.check(store, version))
        pack = bytes(machine.drive.files[name_of(map_.place >> OFFSET_BITS)].data)
        assert not any(record in pack for record, _ in file.head.chunks.values())

    lengths, plain_read = [], SimDisk.read
    simulate(scenario)


@pytest.mark.parametrize("halves", [[0], [0, 1]], ids=["worn", "lost"])
def test_a_worn_page_is_written_again_and_a_lost_one_costs_only_its_chunks(halves):
    def zero(machine, page, which):
        """Its halves are the text and the spares."""
        pack, offset = divmod(page.place, 1 << OFFSET_BITS)
        edges = offset, offset + encoded_bytes(page.length), offset + encoded_bytes(page.length, page.spares)
        for start, stop in (edges[one : one + 2] for one in which):
            machine.drive.files[name_of(pack)].data[start:stop] = bytes(stop - start)

    async def scenario(machine):
        file, _, pages = await scattered_file(machine)
        zero(machine, pages[0], halves)
        for _ in range(2):
            unsound = await machine.run(unsound_chunks(await machine.start(), file))
            assert unsound == set(range(128 if len(halves) == 2 else 0))
            await machine.run(machine.store.close())
            if name_of(pages[0].place >> OFFSET_BITS) in machine.drive.files:
                zero(machine, pages[0], [1])

    simulate(scenario)
