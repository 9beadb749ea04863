"""What a caller passes to a save: streams that are not quite files, and callbacks that raise."""

import asyncio
import io
import mmap
import tarfile

import pytest

from tests.simulation.splicing import created
from tests.simulation.world import simulated

LARGE = 3 << 20


class StopError(Exception):
    pass


@pytest.mark.parametrize("how", ["replace", "append"])
@simulated()
async def test_what_a_progress_callback_raises_ends_the_upload_and_reaches_the_caller(world, how):
    file, raised = await created(world, b""), []

    def progress(done, total):
        if done and not raised:
            raised.append(done)
            raise StopError

    with pytest.raises(StopError):
        await getattr(file, how)(world.random.randbytes(LARGE), progress=progress)
    await file.append(b"next")
    assert await file.read() == b"next"


@simulated(converges=False)
async def test_a_creation_that_its_callback_ends_at_the_last_moment_leaves_nothing_charged(world):
    device = world.device()

    def progress(done, total):
        if done == total:
            raise StopError

    with pytest.raises(StopError):
        await device.run(device.grid.create(world.random.randbytes(LARGE), progress=progress))
    await asyncio.sleep(60)
    assert (await device.run(device.grid.usage())).used_bytes == 0


@simulated()
async def test_a_mapping_is_saved_from_its_position(world):
    file = await created(world, b"")
    with mmap.mmap(-1, 9) as mapped:
        mapped[:] = b"skip text"
        mapped.seek(5)
        await file.replace(mapped)
    assert await file.read() == b"text"


@simulated()
async def test_a_member_of_a_streamed_archive_is_saved(world):
    file, packed, member = await created(world, b""), io.BytesIO(), tarfile.TarInfo("name")
    member.size = 4
    with tarfile.open(fileobj=packed, mode="w") as archive:
        archive.addfile(member, io.BytesIO(b"text"))
    with tarfile.open(fileobj=io.BytesIO(packed.getvalue()), mode="r|") as archive:
        await file.replace(archive.extractfile(archive.next()))
    assert await file.read() == b"text"
