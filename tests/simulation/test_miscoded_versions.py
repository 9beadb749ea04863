"""A write cap can sign ten pieces that are not one codeword. No reader may get content that another would not."""

from unittest import mock

import pytest

from tenfold.errors import TenfoldError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES
from tenfold.peers.fetch import INLINE_CHUNKS, MiscodedError, rejoined
from tenfold.protocol.wire.messages import Write
from tests.format import reference
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import simulated


def two_faced(read_key, position):
    """The leaf and records of a chunk that five shares give as zeros, and five as ones."""
    faces = [reference.seal(read_key, position, bytes([n]) * CHUNK_BYTES, b"s" * SALT_BYTES) for n in (0, 1)]
    pieces = [reference.piece(faces[share // 5], share) for share in range(10)]
    with mock.patch.object(reference, "piece", lambda _, share: pieces[share]):
        return reference.code(b"")


@pytest.mark.parametrize("count", [1, 2 * INLINE_CHUNKS])
@simulated(converges=False)
async def test_a_version_that_differs_by_server_is_not_read(world, count):
    file = await world.device().create(b"_")
    hand = Hand(world, file)
    leaves, records = zip(*(two_faced(file.cap.read_cap().read_key, at) for at in range(count)), strict=True)
    root = tree.fold(tree.cover_hashes(0, b"".join(leaves)), count)
    header = hand.sign((await hand.look(hand.holders[0])).head, bytes(count * CHUNK_BYTES), root=root).header
    for share, server in enumerate(hand.holders):
        runs = [(0, b"".join(chunk[share] for chunk in records))]
        assert (await hand.ask(server, Write(0, header.raw, None, share, runs, [], b""))).acknowledged
    for server in hand.holders[5:]:
        server.latency_s = 0.05
    device = world.device()
    error = await outcome(device.run(device.grid.file(file.cap).read()))
    assert isinstance(error, TenfoldError) and "coded this version wrongly" in str(error)
    await device.run(device.grid.file(file.cap).replace(b"mended"))
    assert await device.run(device.grid.file(file.cap).read()) == b"mended"


def test_nor_is_one_that_has_to_be_pieced_together_from_damaged_shares():
    _, records = two_faced(bytes(32), 0)
    with pytest.raises(MiscodedError):
        rejoined([[(share, records[share]) for share in shares] for shares in ((0, 1, 2), (5, 6, 7))])
