"""Joining, where it is cut off or refused."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.errors import TenfoldError
from tenfold.frontends.app.device import provide_home
from tests.members.household import Household


@pytest.mark.parametrize("steps", range(10))
async def test_a_folder_can_be_chosen_while_a_joining_that_was_cut_off_is_finished(steps):
    home = await Household.make()
    with suppress(TenfoldError):
        await home.session(steps=steps).aliases.provide("home")
    await asyncio.gather(provide_home(home.session()), provide_home(home.session()))
    await home.do("put home:note text")
    assert await home.shown(await home.cap("home:note")) == "text"
