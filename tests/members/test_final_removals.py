"""A tree is removed for good while another command works on it."""

import itertools

from tests.members.household import Household


async def test_a_directory_that_an_unsharing_closes_meanwhile_is_freed_through_its_copy():
    for steps, later in itertools.product(range(8, 28), range(4, 18)):
        home = await Household.make("mkdir t", "put t/f text", seed=steps)
        cap = await home.cap("t/f")
        async with home.asleep("unshare t", steps) as unsharing, home.asleep("final t", later) as removal:
            await unsharing.advance(4)
        assert removal.error or await home.shown(cap) is None
