"""Some files of a data folder are put back from a backup, which may be from before the folder was emptied."""

from tests.versions.helpers import contents, on_device, settled, shelved
from tests.versions.test_mending import edited, empty_and_wait, until_up

KINDS = "kept", "kept-0", "kept-table", "pack", "catalog", "log", None, None


@on_device(seeds=(0, 8))
async def test_a_server_that_says_that_it_is_up_has_every_version_again(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    random, backups = world.random, {server: [server.snapshot()] for server in world.servers}
    for first in range(0, 10, 3):
        await empty_and_wait(grid, world.servers[first : first + 3])
    for _ in range(2):
        for server in world.servers:
            backups[server].append(server.snapshot())
        texts.append(texts[-1][:9000] + random.randbytes(50_000) + texts[-1][59_000:])
        await file.replace(texts[-1])
        await settled()
    for _ in range(8):
        for server in (three := random.sample(world.servers, 3)):
            server.kill()
            old, kind = random.choice(backups[server]), random.choice(KINDS)
            names = [name for name in old if (name.startswith(kind) if kind else random.random() < 0.5)]
            world.note(f"{server} gets old {names}")
            server.restore(server.snapshot() | {name: old[name] for name in names})
            server.start()
        await until_up(grid, three)
        for server in three:
            held = [one for one in server.server.history.keeper.holds.held(file.cap.index) if one.ending]
            assert await shelved(server, file) + len(held) >= len(texts) - 1
    assert await contents(file) == texts
