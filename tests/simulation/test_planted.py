"""The simulator and the checker can fail: each planted bug is caught, and by the check that should catch it."""

import asyncio

import pytest

from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.planted import BUGS
from tests.simulation.schedule import run_schedule
from tests.simulation.world import World

MAX_SEEDS = 150

# The check, and for bugs that mixed schedules seldom meet, the one fault to use.
CAUGHT_BY = {
    "quorum-of-six": ("confirmed by too few", None),
    "read-from-three": ("stale read", "miss_a_save"),
    "read-from-first-four": ("stale read", "outvote"),
    "no-record-of-grants": ("shown and dropped", "leave_undecided"),
    "acknowledge-before-fsync": ("acknowledged but lost", None),
    "prune-early": ("pruned early", None),
    "free-for-incomplete": ("a saved chunk given up", "miss_edits_in_turn"),
    "skip-unsaved-base": ("a chunk saved on too few", "miss_edits_in_turn"),
    "accept-older": ("sequence lowered", None),
    "acknowledge-when-overtaken": ("edit not applied exactly once", None),
    "retry-applies-again": ("edit not applied exactly once", None),
    "unknown-called-failed": ("wrong data", None),
    "refusals-are-final": ("edit not applied exactly once", "run_out_of_room"),
    "ignore-if-version": ("edit not applied exactly once", None),
    "store-unchecked": ("invalid share stored", "corrupt_writes"),
    "serve-unchecked": ("invalid share served", "rot"),
    "read-unchecked": ("unexpected error", "outvote"),
    "trust-replaced-holders": ("stale read", "replace_holders"),
    "never-rest": ("storm", None),
    "wait-for-the-notice": ("a replaced version is kept", "lose_a_notice"),
    "revive-deleted": ("deletion undone", "defy_a_deletion"),
    "no-repair": ("shares are not restored", None),
}

# Seeds that have caught a bug which only one or two schedules in a hundred meet. They are tried before the others.
# A change to what the product sends may spoil them: `python -m tests.simulation 150 --plant BUG` finds new ones.
LIKELY_SEEDS = {
    "acknowledge-when-overtaken": range(4, MAX_SEEDS, 10),
    "read-unchecked": (28,),
}


def assert_caught(bug, check, only, likely=(), seeds=range(MAX_SEEDS)):
    seeds = sorted(seeds, key=lambda seed: seed not in likely)
    with BUGS[bug]():
        caught = (seed for seed in seeds if any(found.check == check for found in run_schedule(seed, only)[1]))
        seed = next(caught, None)
    assert seed is not None
    assert run_schedule(seed, only)[1] == []


@pytest.mark.parametrize("bug", BUGS)
def test_the_bug_is_caught(bug):
    assert_caught(bug, *CAUGHT_BY[bug], LIKELY_SEEDS.get(bug, ()))


def test_chance_alone_catches_an_acknowledgement_of_an_overtaken_write():
    """Seeds that end in 4 have a scripted race. Of the others about one in a hundred loses an edit."""
    bug, unscripted = "acknowledge-when-overtaken", [seed for seed in range(800) if seed % 10 != 4]
    assert_caught(bug, *CAUGHT_BY[bug], (272, 367, 373, 732), unscripted)


def test_pauses_alone_catch_an_acknowledgement_of_an_overtaken_write():
    """Both devices pause between claim and write. Only one random schedule of pauses in 500 loses an edit so."""

    async def script(world):
        await world.add_servers(10)
        cap, paused = (await world.device().create(b"_")).cap, []
        for data in b"A", b"B":
            file = await world.device().open(cap)
            unsent = world.hold(Write, sources=[file.device])
            paused.append((file.device, unsent, asyncio.ensure_future(outcome(file.append(data)))))
            await world.until(lambda unsent=unsent: unsent.caught)
            file.device.pause()
        for _, unsent, _ in paused:
            unsent.release()
            await asyncio.sleep(0.05)
        for device, _, saving in paused:
            device.resume()
            await saving
        await (await world.device().open(cap)).read()

    with BUGS["acknowledge-when-overtaken"]():
        assert "edit not applied exactly once" in {found.check for found in World(0).run(script)}
    assert World(0).run(script) == []
