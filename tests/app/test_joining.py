"""Joining, where it is cut off or refused."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.cli.main import main
from tenfold.client.api.grid import connect
from tenfold.client.api.joining import UsedInvitationError, begin_as_member, join
from tenfold.config.invitations import Invitation
from tenfold.errors import TenfoldError
from tenfold.format.deed import Role
from tenfold.frontends.app.device import provide_home
from tenfold.frontends.app.first_use import finish_joining
from tests.app.member import invite
from tests.live_grid import tenfold
from tests.members.household import Household


@pytest.mark.parametrize("steps", range(10))
async def test_a_folder_can_be_chosen_while_a_joining_that_was_cut_off_is_finished(steps):
    home = await Household.make()
    with suppress(TenfoldError):
        await home.session(steps=steps).aliases.provide("home")
    await asyncio.gather(provide_home(home.session()), provide_home(home.session()))
    await home.do("put home:note text")
    assert await home.shown(await home.cap("home:note")) == "text"


async def test_of_two_devices_that_join_with_one_invitation_at_once_only_one_becomes_the_members(shared_grid, tmp_path):
    async def finish(home, anew=False):
        async with connect(home) as grid:
            return await finish_joining(grid, home, anew=anew)

    invitation, homes = Invitation.parse(invite(shared_grid), Role.MEMBER), [tmp_path / "desk", tmp_path / "laptop"]
    for home in homes:
        await join(home, invitation)
    outcomes = await asyncio.gather(*map(finish, homes))
    assert sorted(outcomes) == [False, True] and [await finish(home) for home in homes] == outcomes
    assert await finish(homes[outcomes.index(False)], anew=True)


async def test_of_two_commands_that_join_with_one_invitation_at_once_only_one_succeeds(shared_grid, tmp_path):
    invitation, homes = Invitation.parse(invite(shared_grid), Role.MEMBER), [tmp_path / "desk", tmp_path / "laptop"]
    for home in homes:
        await join(home, invitation)
    outcomes = await asyncio.gather(*map(begin_as_member, homes), return_exceptions=True)
    assert {type(outcome) for outcome in outcomes} == {bool, UsedInvitationError} and True in outcomes


def test_the_command_that_came_second_can_join_with_the_recovery_code(shared_grid, tmp_path, monkeypatch):
    async def overtaken(*arguments, **options):
        await join(*arguments, **options)
        tenfold("join", code, "--home", desk)

    code, desk, laptop = invite(shared_grid), tmp_path / "desk", tmp_path / "laptop"
    monkeypatch.setattr("tenfold.cli.join.join", overtaken)
    assert main(["join", code, "--home", str(laptop)]) == 4
    tenfold("mkdir", "home:notes", "--home", desk)
    tenfold("join", tenfold("recovery-code", "--home", desk).text, "--home", laptop)
    assert "notes" in tenfold("ls", "home:", "--home", laptop).text


def test_a_joining_that_fails_advises_no_command(make_grid, computer):
    def advice_for(code):
        ann.join(code)
        return ann.page.get_by_role("alert").inner_text()

    ann, keeper = computer("ann"), (grid := make_grid()).folder / "cooperative"
    revoked, good = tenfold("coop", "invite", "Sam", "--quota", "1 GB", "--dir", keeper).text, invite(grid)
    grid.cli("coop", "revoke", "Sam", "--dir", keeper), grid.cli("publish", keeper / "roster")
    said = [advice_for(good[:60] + ("b" if good[60] == "a" else "a") + good[61:]), advice_for(revoked)]
    grid.kill(*range(10))
    said.append(advice_for(good))
    assert "copy it again" in said[0] and "ask it for a new one" in said[1] and "answer" in said[2]
    assert not [word for word in ("--", "block", "'tenfold ") if word in "".join(said)]
