"""The promised behaviours under faults, and their time bounds. timed.py runs them."""

import shutil
import time

import pytest

from tests.audit import network
from tests.audit.outside import each, wait_until
from tests.audit.scripting import MIB, File, append_and_die, back_up, forget, on_forty, script


@script(10)
def three_away(grid, watch, random):
    """Saves succeed with three dead or paused and never with four, and all ten have them in the end."""
    file = File(grid, random)
    watch.start()
    file.save()
    watch.within(20, "ten holders after the command exited", file.is_whole)
    for away, back in ((grid.kill, grid.start), (grid.pause, grid.resume)):
        four = random.sample(file.holders, 4)
        away(*four[:3])
        file.save()
        large = random.randbytes(5 * MIB)
        large_cap = grid.put(large)
        assert file.reads() and grid.do("get", large_cap) == large
        away(four[3])
        assert not file.write(), "six servers confirmed a save"
        assert grid.run("put", "-", data=b"new").returncode in (3, 5)
        assert file.reads()
        back(*four)
        watch.start()
        watch.within(20, f"a save after {back.__name__}", file.write)
        file.version, large_version = grid.stat(file.cap)["version"], grid.stat(large_cap)["version"]
        watch.within(20, "caught up", lambda c=large_cap, v=large_version: file.is_whole() and grid.is_whole(c, v))


@script(10, cuts=True)
def any_four(grid, watch, random):
    """Any four servers give the saved version, and three never answer."""
    file = File(grid, random, 50_000)
    for count in [4] * 8 + [3] * 2:
        file.save()
        wait_until(file.is_whole, "ten shares")
        near = random.sample(grid.everyone, count)
        grid.cut([network.DEVICES, *near], grid.others(near), "both")  # Servers in reach would relay to the others.
        assert file.reads() == (count == 4)
        network.heal()


@script(10, cuts=True)
def other_routes(grid, watch, random):
    """With UDP blocked everywhere, or with only five servers in the devices' reach, saves and repair go on."""
    file = File(grid, random, 300_000)
    for blocked, unreachable in ((grid.everyone, []), ([], file.holders[:5]), (grid.everyone, file.holders[:5])):
        grid.disorder(blocked, lost=100)
        grid.cut([network.DEVICES], unreachable)
        file.save()
        assert file.reads()
        grid.heal()
        grid.kill(file.holders[0])
        grid.wipe(file.holders[0])
        grid.start(file.holders[0])
        watch.start()
        watch.within(20, f"whole ({len(blocked)} without UDP)", file.is_whole)
        grid.wait_until_ready()


@script(10)
def six_down(grid, watch, random):
    """A grid of ten reads with six down, for as long as that lasts. `check` counts what is left."""
    file = File(grid, random)
    file.save()
    wait_until(file.is_whole, "ten shares")
    grid.kill(*file.holders[:6])
    for _ in range(25):
        assert file.reads()
        time.sleep(1)
    assert grid.check(file.cap)["shares"] == 4
    grid.kill(file.holders[6])
    assert not file.reads() and grid.check(file.cap)["shares"] == 3
    grid.kill(file.holders[7])
    assert not file.reads() and grid.check(file.cap)["shares"] == 2
    grid.start(*grid.stopped)
    watch.start()
    watch.within(20, "readable and whole", lambda: file.reads() and file.is_whole())


@script(10)
def four_with_one_acknowledger(grid, watch, random):
    """Three that missed a save and one that has it never give the old version."""
    file = File(grid, random)
    grid.pause(*file.holders[:3])
    file.save()
    grid.kill(*file.holders[4:])
    grid.resume(*file.holders[:3])
    file.never_old(12)
    grid.start(*grid.stopped)
    watch.start()
    watch.within(20, "readable and whole", lambda: file.reads() and file.is_whole())


@script(10, cuts=True)
def fourth_forgets(grid, watch, random):
    """Three miss a save, and a fourth that acknowledged it restarts on an old or empty disk."""
    for old, stay_up in ((True, True), (False, True), (True, False), (False, False)):
        file = File(grid, random)
        three, fourth = file.holders[:3], file.holders[3]
        backups = back_up(grid, [fourth]) if old else {}
        grid.cut(three, [network.DEVICES, *grid.others(three)]) if stay_up else grid.kill(*three)
        file.save()
        grid.kill(*file.holders[3:]) if stay_up else grid.kill(*grid.everyone)
        forget(grid, fourth, backups)
        network.heal()
        grid.start(fourth, *([] if stay_up else three))
        assert file.never_old(12) == 0
        grid.start(*grid.stopped)
        watch.start()
        watch.within(20, f"readable again (old disk: {old}, three stayed up: {stay_up})", file.reads)
        watch.within(60, "whole", file.is_whole)
        grid.wait_until_ready()


fourth_forgets_of_forty = on_forty(fourth_forgets)


@script(10)
def power_cuts(grid, watch, random):
    """All are killed and restarted, then again with three old or empty disks."""
    files = [File(grid, random) for _ in range(3)]
    for forgetful in (0, 3):
        backups = back_up(grid, files[0].holders[:2])
        each(File.save, files)
        grid.kill(*grid.everyone)
        for index in files[0].holders[:forgetful]:
            forget(grid, index, backups)
        grid.start(*grid.everyone)
        watch.start()
        watch.within(20, f"every save is back ({forgetful} disks forgot)", lambda: all(each(File.reads, files)))
        watch.within(20, "whole", lambda: all(each(File.is_whole, files)))
        watch.within(20, "ready", lambda: grid.are_ready(grid.everyone))


power_cuts_of_forty = on_forty(power_cuts)


@script(10)
def restarts_while_others_are_down(grid, watch, random):
    """With three down for good the others restart: singly, wiped, and all at once."""
    file = File(grid, random)
    grid.kill(*file.holders[:3])
    for indexes, wiped in ((file.holders[3:4], False), (file.holders[4:5], True), (file.holders[3:], False)):
        file.save()
        grid.kill(*indexes)
        if wiped:
            grid.wipe(indexes[0])
        grid.start(*indexes)
        watch.start()
        watch.within(20, f"{len(indexes)} caught up (wiped: {wiped})", lambda: file.reads() and file.is_whole(7))
        watch.within(20, "a save", file.write)


@script(10)
def old_ones_complete_the_seven(grid, watch, random):
    """Three miss a save and return as three others die; then the same with only four left up."""
    file = File(grid, random)
    grid.kill(*file.holders[:3])
    file.save()
    grid.kill(*file.holders[3:6])
    grid.start(*file.holders[:3])
    watch.start()
    watch.within(20, "caught up from four", lambda: file.reads() and file.is_whole(7))
    file.save()
    grid.kill(*file.holders[7:])
    assert file.reads()
    grid.start(*file.holders[3:6])
    watch.start()
    watch.within(20, "a save", file.write)


@script(10)
def six_forget(grid, watch, random):
    """While four stay up, the other six return with old or empty disks."""
    file = File(grid, random)
    for old in (6, 3, 0):
        backups = back_up(grid, file.holders[:old])
        file.save()
        wait_until(file.is_whole, "ten shares")
        grid.kill(*file.holders[:6])
        for index in file.holders[:6]:
            forget(grid, index, backups)
        grid.start(*file.holders[:6])
        watch.start()
        watch.within(20, f"whole after {old} old and {6 - old} empty", lambda: file.reads() and file.is_whole())


@script(10, cuts=True)
def most_acknowledgers_forget(grid, watch, random):
    """Three miss a save, and up to six of the seven forget it, while the other witnesses stay up."""
    for dies, old, empty in (
        (True, 3, 0),
        (True, 4, 0),
        (True, 6, 0),
        (True, 3, 2),
        (True, 0, 4),
        (True, 0, 6),
        (False, 4, 0),
        (False, 6, 0),
        (False, 3, 3),
    ):
        file = File(grid, random, 100_000)
        three, forgetful = file.holders[:3], file.holders[3 : 3 + old + empty]
        backups = back_up(grid, forgetful[:old])
        grid.cut(three, [network.DEVICES, *grid.others(three)])
        if dies:
            append_and_die(file)
        else:
            grid.do("append", file.cap, "-", data=b"last words")
        file.allowed = [file.allowed[0] + b"last words"]
        grid.kill(*forgetful)
        for index in forgetful:
            forget(grid, index, backups)
        network.heal()
        grid.start(*forgetful)
        watch.start()
        if len(forgetful) <= 4:
            watch.within(20, f"readable after {old} old and {empty} empty", file.reads)
        file.never_old(25 if len(forgetful) > 4 else 10)
        grid.wait_until_ready()


most_acknowledgers_forget_of_forty = on_forty(most_acknowledgers_forget)


@script(10)
def seven_wiped(grid, watch, random):
    """Three shares are enough: seven wiped servers are refilled by `repair`."""
    file = File(grid, random)
    grid.kill(*file.holders[:7])
    for index in file.holders[:7]:
        grid.wipe(index)
    grid.start(*file.holders[:7])
    watch.start()
    watch.within(40, "whole", lambda: grid.run("repair", file.cap).returncode == 0 and file.is_whole())
    file.never_old(3)


def _four_return_alone(grid, watch, random, away):
    """It needs a new grid: while slots are being handed back, a server with a share may no longer be a holder."""
    file = File(grid, random, 8 * MIB)
    four = file.holders[:4]
    watch.start()
    away(*four)
    watch.within(30, f"saves resume after {away.__name__}", file.write)
    file.save()
    watch.start()
    watch.within(20, "ten holders again", file.is_whole)
    grid.cut([network.DEVICES, *four], grid.others(four))
    grid.resume(*four)
    grid.start(*grid.stopped)
    assert file.never_old(20) == 0
    network.heal()
    watch.start()
    watch.within(20, "readable after the cut", file.reads)
    watch.within(60, "whole", file.is_whole)
    grid.wait_until_ready()


@script(40, cuts=True)
def four_return_alone(grid, watch, random):
    """Four holders are killed, saves resume unaided, and those four alone never give the old version."""
    _four_return_alone(grid, watch, random, grid.kill)


@script(40, cuts=True)
def four_wake_alone(grid, watch, random):
    """The same with four that are paused."""
    _four_return_alone(grid, watch, random, grid.pause)


@script(40)
def repair_with_a_verify_cap(grid, watch, random):
    """Repair replaces absent holders at once, keeps the version, and can be repeated until none of the ten is left."""
    file = File(grid, random)
    verify_cap = grid.do("cap", "verify", file.cap).decode().strip()
    for away, gone in ((grid.kill, file.holders[:1]), (grid.pause, file.holders[1:4]), (grid.kill, file.holders[4:])):
        away(*gone)
        watch.start()
        grid.do("repair", verify_cap)
        watch.stop(f"repair after {away.__name__} of {len(gone)}", 40)
        assert file.is_whole() and file.reads()
    file.save()


@script(10)
def repair_onto_added_servers(grid, watch, random):
    """Three of ten die and three are added. Devices with the old roster go on working."""
    file = File(grid, random)
    grid.kill(*file.holders[:3])
    file.save()
    grid.manage("add", "--servers", 3)
    watch.start()
    grid.do("repair", file.cap, home=grid.listing()["home"])
    watch.stop("repair", 40)
    assert file.is_whole() and file.reads()
    grid.kill(*file.holders[3:6])
    watch.start()
    watch.within(20, "a read with seven of thirteen up", file.reads)
    for index in file.holders[:3]:
        assert not file.write(), "nine may be three liars and six that have been replaced, and they confirmed a save"
        grid.start(index)
    watch.start()
    watch.within(20, "a save with ten up, three of them new", file.write)
    assert file.reads()


@script(10)
def repair_with_too_few_to_admit_anyone(grid, watch, random):
    """Four of ten die and four are added. Repair makes ten shares, and saves resume when one of the four is back."""
    file = File(grid, random)
    grid.kill(*file.holders[:4])
    grid.manage("add", "--servers", 4)
    watch.start()
    grid.do("repair", file.cap)
    watch.stop("repair", 40)
    assert file.is_whole() and file.reads()
    grid.start(file.holders[0])
    watch.start()
    watch.within(30, "a save", file.write)
    assert file.reads()


@script(10)
def growth(grid, watch, random):
    """A grid grows from ten to forty under saves. Devices that know only the first ten are never misled."""
    files = [File(grid, random, MIB) for _ in range(4)]
    grid.manage("add", "--servers", 30)
    assert [server["index"] for server in grid.servers] == list(range(40))
    deadline, failed = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        failed += sum(each(lambda file: (not file.write()) + (not file.reads()), files))
    watch.lines.append(f"operations that failed meanwhile: {failed}")
    each(File.save, files)
    watch.start()
    watch.within(20, "whole", lambda: all(each(File.is_whole, files)))
    assert any(index >= 10 for file in files for index in grid.holders(file.cap))
    grid.kill(*random.sample(range(10), 3))
    each(File.save, files)
    assert all(each(File.reads, files))


@script(10)
def rot(grid, watch, random):
    """Flipped bits never reach a reader or an edit, and repair mends them."""
    file = File(grid, random)
    for running in (True, False):
        three = random.sample(grid.everyone, 3)
        if not running:
            grid.kill(*three)
        for index in three:
            grid.flip_bits(index, 2000, random)
        grid.start(*grid.stopped)
        for _ in range(5):
            assert file.reads()
            file.save()
        watch.start()
        grid.do("repair", file.cap)
        watch.stop(f"repair (flipped while running: {running})", 40)
        watch.within(40, "whole", file.is_whole)
        grid.wait_until_ready()
    grid.kill(*grid.others(three)[1:])
    assert file.reads()


@script(10)
def swapped_disks(grid, watch, random):
    """Servers refuse each other's folders. With those emptied, or with none, they end up with their own shares."""
    file = File(grid, random)
    one, two, three = file.holders[:3]
    grid.kill(one, two, three)
    backups = {one: grid.back_up(two), two: grid.back_up(one)}
    file.save()
    for index in backups:
        grid.restore(index, backups[index])
    for index in backups:
        with pytest.raises(AssertionError, match="belongs to server"):
            grid.start(index)
        grid.wipe(index)
    shutil.rmtree(grid.disk(three))
    grid.start(one, two, three)
    watch.start()
    watch.within(20, "whole", lambda: file.reads() and file.is_whole())
    grid.kill(*file.holders[4:])
    assert file.reads()


@script(10)
def deletion(grid, watch, random):
    """A deleted file stays deleted when absent servers return, and its space comes back."""

    def used_bytes():
        return max(sum(path.stat().st_size for path in grid.disk(index).glob("pack-*")) for index in grid.everyone)

    file = File(grid, random, 24 * MIB)
    assert used_bytes() > 8 * MIB
    grid.kill(*file.holders[:3])
    grid.do("rm", file.cap)
    grid.kill(*file.holders[3:6])
    grid.start(*file.holders[:3])
    assert file.never_old(5) == 0
    grid.start(*grid.stopped)
    watch.start()
    watch.within(40, "space is freed", lambda: not file.reads() and used_bytes() < MIB)
