"""Any sequence of operations leaves the same bytes as on a plain file."""

import io
import os
import random
import threading
import time

import pytest

import tenfold
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES

MIB = 1 << 20


def near_an_edge(rng, limit):
    unit = rng.choice([1, CHUNK_BYTES, CHUNK_BYTES, 32 * CHUNK_BYTES, MIB])
    return max(0, rng.randint(0, limit) // unit * unit + rng.choice([-1, 0, 0, 1]))


def pipe_of(data, *, blocking=True):
    """A stream that cannot seek, and whose second half comes late."""
    reading, writing = os.pipe()
    os.set_blocking(reading, blocking)

    def feed():
        with open(writing, "wb") as pipe:
            pipe.write(data[: len(data) // 2])
            pipe.flush()
            time.sleep(0 if blocking else 0.2)
            pipe.write(data[len(data) // 2 :])

    threading.Thread(target=feed, daemon=True).start()
    return open(reading, "rb")


class Plain:
    """A local file with the interface of a draft."""

    def __init__(self, file):
        self.descriptor = file.fileno()

    @property
    def size(self):
        return os.fstat(self.descriptor).st_size

    async def read(self, offset=0, length=None):
        return os.pread(self.descriptor, self.size if length is None else length, offset)

    async def write(self, offset, data):
        os.pwrite(self.descriptor, data, offset)

    async def truncate(self, size):
        os.ftruncate(self.descriptor, size)


async def several_steps(draft, seed, scale):
    rng, seen = random.Random(seed), []
    for _ in range(rng.choice([1, 4, 12])):
        offset, length = near_an_edge(rng, scale * 2), near_an_edge(rng, rng.choice([100, 9000, scale]))
        step = rng.randrange(4)
        if step == 0:
            await draft.truncate(offset)
        elif step == 1:
            seen.append(hash(await draft.read(offset, length)))
        else:
            await draft.write(offset, rng.randbytes(length))
    return seen, draft.size


async def one_operation(rng, file, plain, scale):
    offset = near_an_edge(rng, plain.size + scale // 2)
    data = rng.randbytes(near_an_edge(rng, rng.choice([100, 9000, scale])))
    kind = rng.choice(["write", "write", "append", "truncate", "replace", "update", "edit", "edit", "failed edit"])
    if kind in ("write", "append"):
        with rng.choice([memoryview, io.BytesIO, pipe_of])(data) as source:
            await (file.write(offset, source) if kind == "write" else file.append(source))
        await plain.write(offset if kind == "write" else plain.size, data)
    elif kind == "truncate":
        assert (await file.truncate(offset)).size == offset
        await plain.truncate(offset)
    elif kind in ("replace", "update"):
        old = await plain.read()
        new = (old[:offset] + data + old[offset + len(data) :])[: rng.choice([None, near_an_edge(rng, len(old))])]
        await (file.replace(new) if kind == "replace" else file.update(lambda seen: new if seen == old else b"wrong"))
        await plain.truncate(0)
        await plain.write(0, new)
    elif kind == "edit":
        seed = rng.random()
        assert await file.edit(lambda d: several_steps(d, seed, scale)) == await several_steps(plain, seed, scale)
    else:

        async def fail(draft):
            await several_steps(draft, offset, scale)
            raise KeyError

        with pytest.raises(KeyError):
            await file.edit(fail)
    return kind


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("scale", "steps"), [(20_000, 200), (300_000, 80), (3 * MIB, 25)])
async def test_random_operations_by_two_devices(client, other, tmp_path, seed, scale, steps):
    rng = random.Random(f"{seed} {scale}")
    mine = await client.create()
    files = [mine, await other.open(mine.cap)]
    with open(tmp_path / "plain", "w+b") as local:
        plain = Plain(local)
        for step in range(steps):
            if rng.random() < 0.2:
                files.reverse()
            kind = await one_operation(rng, files[0], plain, scale)
            reader = rng.choice(files)
            place = near_an_edge(rng, plain.size + 5000), near_an_edge(rng, rng.choice([9000, scale]))
            assert (await reader.read(*place) == await plain.read(*place)) is True, (step, kind)
            if rng.random() < 0.3 or step == steps - 1:
                streamed = b"".join([part async for part in files[1].stream()])
                assert (streamed == await plain.read()) is True, (step, kind)


@pytest.mark.parametrize("count", [255, 256, 257])
@pytest.mark.parametrize("cut_first", [False, True])
async def test_an_edit_of_about_as_many_scattered_chunks_as_fit_in_one_message(
    client, other, tmp_path, count, cut_first
):
    async def scatter(draft):
        if cut_first:
            await draft.truncate(0)
            await draft.truncate(3 * MIB)
        for at in range(count):
            await draft.write((2 * at + 1) * CHUNK_BYTES, b"x" * CHUNK_BYTES)
        await draft.truncate(3 * MIB - (0 if cut_first else 5))

    data = random.Random(1).randbytes(3 * MIB)
    file = await client.create(data)
    await file.edit(scatter)
    with open(tmp_path / "plain", "w+b") as local:
        await Plain(local).write(0, data)
        await scatter(Plain(local))
        assert (await (await other.open(file.cap)).read() == await Plain(local).read()) is True


async def test_a_pipe_in_non_blocking_mode_is_read_to_its_end(client):
    with pipe_of(b"early, late", blocking=False) as pipe:
        file = await client.create(pipe)
    assert await file.read() == b"early, late"


async def test_the_largest_file_is_cheap_while_sparse_and_cannot_grow(client, other):
    file = await client.create(b"start")
    await file.write(MAX_FILE_BYTES - 3, b"end")
    for too_far in file.append(b"!"), file.write(MAX_FILE_BYTES - 1, b"!!"), file.truncate(MAX_FILE_BYTES + 1):
        with pytest.raises(tenfold.BadInputError, match="4 GiB"):
            await too_far
    reader = await other.open(file.cap)
    assert await reader.read(MAX_FILE_BYTES - 5, 100) == b"\0\0end"
    assert await reader.read(MAX_FILE_BYTES) == await reader.read(2**70, 2**70) == b""
    await file.truncate(3)
    await file.truncate(6)
    assert await reader.read() == b"sta\0\0\0"
