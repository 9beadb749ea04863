"""Two copies of the cooperative's folder have both signed rosters."""

import asyncio
import shutil
from argparse import Namespace

import pytest
from msgspec.structs import replace

from tenfold.admin.census import Census
from tenfold.cli.publish import _publish
from tenfold.config.cooperative import Cooperative
from tenfold.config.gateway import Sites, sites_in
from tenfold.errors import RefusedError
from tests.live_grid import tenfold, wait_for
from tests.operations.test_cooperative import Member, coop, publish
from tests.operations.test_rosters import copy_of, keeper, offer  # noqa: F401


@pytest.mark.parametrize("swapped", [False, True])
def test_what_only_one_copy_has_changed_outlasts_catching_up(keeper, tmp_path, swapped):  # noqa: F811
    keeper.admit([offer("mill", 101), offer("barn", 102)])
    keeper.change_servers([replace(keeper.server("mill"), retired=True)], [keeper.server("mill").key])
    keeper.set_quota("Ida", 1)
    keeper.set_quota("Kit", 1)
    one, other = keeper, copy_of(keeper, tmp_path / "other")
    one.recall("mill")
    one.set_quota("Ida", 2)
    one.change_servers([replace(one.server("barn"), zone="north")])
    other.set_quota("Kit", 3)
    other.change_servers([replace(other.server("barn"), contact="Lee")])
    own, grid = (other, one) if swapped else (one, other)

    own.catch_up(grid.roster, grid.roster_raw)
    assert own.server("mill").retired
    assert (own.server("mill").key not in own.roster.barred) == swapped, "the other copy may have shut it out again"
    assert [own.quota_of(own.member(name)) for name in ("Ida", "Kit")] == [2, 3]
    assert (own.server("barn").zone, own.server("barn").contact) == ("north", "Lee")


@pytest.mark.parametrize("swapped", [False, True])
def test_a_server_that_one_copy_has_shut_out_again_stays_out(keeper, tmp_path, swapped):  # noqa: F811
    keeper.admit([offer("mill", 101)])
    gone = [replace(keeper.server("mill"), retired=True)], [keeper.server("mill").key]
    keeper.change_servers(*gone)
    one, other = keeper, copy_of(keeper, tmp_path / "other")
    for copy in one, other:
        copy.recall("mill")
    one.change_servers(*gone)
    own, grid = (other, one) if swapped else (one, other)

    own.catch_up(grid.roster, grid.roster_raw)
    assert own.server("mill").key in own.roster.barred


@pytest.mark.parametrize("swapped", [False, True])
def test_so_does_one_that_an_outdated_copy_has_shut_out_without_knowing_of_its_recall(keeper, tmp_path, swapped):  # noqa: F811
    keeper.admit([offer("mill", 101)])
    gone = [replace(keeper.server("mill"), retired=True)], [keeper.server("mill").key]
    keeper.change_servers(*gone)
    one, other = keeper, copy_of(keeper, tmp_path / "other")
    one.recall("mill")
    other.set_quota("Ida", 1)
    other.change_servers(*gone)
    other.set_quota("Kit", 1)
    own, grid = (other, one) if swapped else (one, other)

    own.catch_up(grid.roster, grid.roster_raw)
    assert own.server("mill").key in own.roster.barred


def test_catching_up_names_a_recalled_server_that_it_shuts_out(keeper, tmp_path):  # noqa: F811
    keeper.admit([offer("mill", 101)])
    keeper.change_servers([replace(keeper.server("mill"), retired=True)], [keeper.server("mill").key])
    keeper.set_quota("Ida", 1)
    other = copy_of(keeper, tmp_path / "other")
    keeper.recall("mill")
    other.set_quota("Ida", 1)
    assert "This shuts out mill" in tenfold("coop", "catch-up", keeper.path / "roster", "--dir", other.path).text


def test_a_copy_that_has_lost_its_modes_goes_on_signing(keeper):  # noqa: F811
    for number in 101, 102:
        tenfold(
            "coop", "admit", f"s{number}", "--address", f"127.0.0.1:{number}", "--disk", "1 TB", "--dir", keeper.path
        )
        for name in "earlier", "invitations":
            (keeper.path / name).chmod(0o755)
    assert not (keeper.path / "invitations/s102.txt").stat().st_mode & 0o077


def test_a_stray_server_does_not_keep_a_roster_from_the_others(make_grid, tmp_path):
    grid = make_grid()
    ida, older = Member(grid, "ida"), shutil.copytree(grid.folder / "cooperative", tmp_path / "older")
    grid.kill(0)
    coop(grid, "quota", "ida", "2 GB")
    publish(grid)
    with Cooperative.open(older) as outdated:
        outdated.set_quota("ida", 10**9)
    shutil.copy(older / "roster", grid.settings_folder(0))
    grid.wipe(0)
    grid.start(0)
    assert b"two copies" in grid.cli("status", code=3).stdout

    coop(grid, "revoke", "ida")
    published = grid.cli("publish", grid.folder / "cooperative/roster", code=1)
    assert b"9 servers have taken" in published.stdout and b"catch-up" in published.stderr
    wait_for(lambda: tenfold("put", "-", "--home", ida.home, code=None).returncode == 4)
    coop(grid, "catch-up", grid.home / "servers-roster")
    publish(grid)
    wait_for(lambda: not grid.cli("status", code=None).returncode)


def test_of_two_copies_that_publish_at_once_one_is_refused(make_grid, tmp_path, monkeypatch):
    grid = make_grid()
    Member(grid, "ida")
    folders = grid.folder / "cooperative", shutil.copytree(grid.folder / "cooperative", tmp_path / "other")
    for quota, folder in enumerate(folders):
        with Cooperative.open(folder) as cooperative:
            cooperative.set_quota("ida", quota)
    find_rival, looked, both = Census.find_rival, set(), asyncio.Barrier(2)

    async def look_together(census, *arguments, **options):
        rival = await find_rival(census, *arguments, **options)
        if census not in looked:
            looked.add(census)
            await both.wait()
        return rival

    async def publish_both():
        calls = (_publish(Namespace(home=grid.home, roster=folder / "roster", force=False)) for folder in folders)
        return await asyncio.gather(*calls, return_exceptions=True)

    monkeypatch.setattr(Census, "find_rival", look_together)
    assert {type(result) for result in asyncio.run(publish_both())} == {type(None), RefusedError}
    grid.cli("status")


@pytest.mark.parametrize("swapped", [False, True])
@pytest.mark.parametrize("sites", [Sites("https://new.example/", "https://new.example/page/"), None])
def test_a_gateway_that_only_one_copy_has_changed_outlasts_catching_up(keeper, tmp_path, swapped, sites):  # noqa: F811
    keeper.name_gateway(Sites("https://old.example/", "https://old.example/page/"))
    one, other = keeper, copy_of(keeper, tmp_path / "other")
    one.name_gateway(sites)
    other.set_quota("Ida", 1)
    own, grid = (other, one) if swapped else (one, other)

    own.catch_up(grid.roster, grid.roster_raw)
    assert sites_in(own.roster) == sites
