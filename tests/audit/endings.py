"""Timed scripts about what is deleted or removed: it stays so, and its space comes back."""

import time
from concurrent.futures import ThreadPoolExecutor

import tenfold
from tests.audit import network
from tests.audit.killing import insist, used_bytes
from tests.audit.outside import each, wait_until
from tests.audit.programs import Program
from tests.audit.scripting import back_up, forget, script
from tests.audit.unfinished import die_in_mid_save, only, restart_all, whole_file

_SAVE_OVER_A_DELETION = """
from tenfold.client.write import announcer, edits, upload
from tenfold.format.statements import Header

async def is_saved(delivery):
    await asyncio.sleep(0.5)
    return True

async def is_told(announcer, signer, header, **_):
    announcer.tell(signer, header)
    return True

if hasattr(announcer.Announcer, "tell"):
    announcer.Announcer.saved = is_told
sign = Header.sign
Header.sign = lambda *arguments, **fields: sign(*arguments, **fields | {"deleted": False, "sections": None})
edits.check_exists = edits.check_not_replaced = lambda header: None
upload.Delivery.outcome = is_saved
wait()
await (await grid.open(caps[0])).append(b"back again")
"""
"""A changed client. It takes no deletion for final, and signs a notice whatever the servers say."""
_CLAIM = "await (await grid.open(caps[0])).update(wait)"
_APPEND = """
file = await grid.open(caps[0])
await file.append(b"first")
tenfold.client.write.announcer.Announcer.saved = lambda *_, **__: os._exit(0)
wait()
await asyncio.gather(file.append(b"late"), return_exceptions=True)
"""


@script(10, cuts=True)
def unshared_cap_stays_dead(grid, watch, random):
    """A former colleague saves over `unshare`, with the help of three that missed it, and then disks forget."""
    top = grid.do("mkdir").decode().strip()
    for number, then in enumerate(("nothing", "old disks", "empty disks")):
        grid.do("put", "-", place := f"{top}/{number}", data=b"ledger")
        cap, order = grid.do("cap", "write", place).decode().strip(), random.sample(grid.everyone, 10)
        backups = back_up(grid, order[3:6]) if then == "old disks" else {}
        grid.cut(order[:3], [network.DEVICES, *order[3:]])
        grid.do("unshare", place)
        network.heal()
        with only(grid, grid.everyone):
            Program(grid, _SAVE_OVER_A_DELETION, [cap]).finish()
        if then != "nothing":
            grid.kill(*grid.everyone)
            each(lambda index, backups=backups: forget(grid, index, backups), order[3:6])
            grid.start(*grid.everyone)
        for near in (grid.everyone, order[:7], order[:4], grid.everyone):
            grid.wait_until_ready()
            with only(grid, near):
                assert (result := grid.run("get", cap)).returncode == 3, (then, len(near), result.stdout)
        assert b"deleted" in result.stderr and grid.do("get", place) == b"ledger"
        assert grid.run("revive", cap, "-", data=b"back again").returncode
        assert grid.run("get", cap, "--salvage").returncode


@script(10, cuts=True)
def removed_text_is_freed(grid, watch, random):
    """Text is spliced out, no notice is kept, claimants die, and all ten are killed. They free the old version."""
    grid.corrupt(grid.everyone, ["deaf"])
    grid.wait_until_ready()
    caps = [whole_file(grid, random.randbytes(600_000)) for _ in range(5)]
    for number, cap in enumerate(caps):
        with only(grid, grid.everyone[: 7 if number % 2 else 10]):
            with tenfold.connect_blocking(grid.new_home()) as device:
                device.open(cap).splice(1000, 590_000)
            if number in (2, 3):
                Program(grid, _CLAIM, [cap]).kill()
    grid.lies.clear()
    grid.kill(*grid.everyone)
    grid.wipe(9)
    restart_all(grid)
    Program(grid, _CLAIM, [caps[4]]).kill()
    watch.start()
    watch.within(40, "freed", lambda: used_bytes(grid) < 300_000)


@script(10)
def removal_amid_a_blackout(grid, watch, random):
    """All ten are killed during `rm -r`, again and again. Once it has exited with 0, nothing stays charged."""
    for _ in range(3):
        with tenfold.connect_blocking(grid.new_home()) as device:
            top = device.path(device.create(directory=True).cap)
            (top / "tree").mkdir()
            each(lambda number, top=top: (top / f"tree/{number}").create(bytes([1]) * 20_000), range(80))
            cap = top.cap()
        before = used_bytes(grid)
        with ThreadPoolExecutor(1) as thread, tenfold.connect_blocking(grid.new_home()) as device:
            removing = thread.submit(insist, grid, "rm", "-r", cap)
            wait_until(lambda before=before: device.usage().used_bytes < before, "the first deletion")
            restart_all(grid)
            removing.result()
    watch.start()
    watch.within(40, "freed", lambda: not used_bytes(grid))


@script(10, cuts=True)
def append_dies_above_a_deletion(grid, watch, random):
    """A writer whose append was overtaken by a deletion settles that, and dies. Nothing stays charged."""
    for reached in (10, 7, 4):
        cap = whole_file(grid, random.randbytes(50_000))
        writer = Program(grid, _APPEND, [cap])
        grid.do("rm", cap)
        die_in_mid_save(grid, writer, random.sample(grid.everyone, reached), hears=True)
        time.sleep(1)
        assert grid.run("get", cap).returncode == 3
    watch.start()
    watch.within(40, "freed", lambda: not used_bytes(grid))
