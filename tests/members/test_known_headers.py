"""A device is not sent a header that it has in its cache."""

from tenfold.protocol.wire.messages import Look
from tests.simulation import taps
from tests.versions.helpers import on_device


@on_device()
async def test_a_file_that_is_opened_anew_says_which_header_the_device_has(world, grid):
    def tap(end, number, body):
        if taps.kind_of(body) == Look.__name__ and (look := taps.decode(end, body)).index == cap.index:
            known.append(look.knows)
        return body

    cap, known = (file := await grid.create(b"text")).cap, []
    version = (await file.stat()).version
    world.network.taps.append(tap)
    assert (await grid._open(cap).stat()).version == version
    world.network.taps.remove(tap)
    assert len(known) >= 10 and all(one and version.startswith(one.hex()) for one in known[:10])
