"""Small new files share their directory's saves, but not each other's fate."""

import asyncio
from contextlib import nullcontext

import pytest

from tenfold.client.directory.adding.copier import BATCH_FILES, Copier
from tenfold.client.directory.directory import Upload
from tenfold.client.directory.errors import EntryExistsError, PathError
from tests.members.memory import MemoryGrid, World


@pytest.fixture
async def directory():
    grid = MemoryGrid(World(0))
    yield grid.directory(await grid.new_directory())
    await grid.chores.close()


async def copy(directory, names, check=lambda: asyncio.sleep(0)):
    copier = Copier(replace=False)
    calls = (copier.create(directory, Upload(name, lambda: nullcontext(b"new")), check) for name in names)
    return await asyncio.gather(*calls, return_exceptions=True)


async def test_a_batch_takes_two_saves_of_its_directory(directory):
    made = await copy(directory, names := [f"{number:03}" for number in range(5 * BATCH_FILES)])
    assert [entry.name for entry in made] == names and await directory.entries() == made
    assert (await directory.file.stat()).sequence == 1 + 2 * 5


async def test_a_name_that_is_taken_fails_only_its_own_file(directory):
    taken = await directory.create("b", b"old")
    first, refused, last = await copy(directory, "abc")
    assert isinstance(refused, EntryExistsError) and await directory.entries() == [first, taken, last]


async def test_a_failed_check_sends_not_even_a_name(directory):
    async def check():
        raise PathError("it has left the share")

    assert {type(outcome) for outcome in await copy(directory, map(str, range(200)), check)} == {PathError}
    assert (await directory.file.stat()).sequence == 1
