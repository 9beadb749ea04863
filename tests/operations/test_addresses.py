"""Changes of address last: the keeper's on the server, and the servers' on devices."""

import json

import pytest

from tenfold import connect_blocking
from tenfold.config.device import load_device
from tenfold.config.invitations import Invitation
from tenfold.format.deed import Role
from tenfold.grid import ports
from tests.live_grid import tenfold, wait_for
from tests.operations.test_cooperative import coop


def test_a_running_server_takes_the_address_that_a_new_roster_gives_it(make_grid):
    grid = make_grid()
    cooperative, new = grid.folder / "cooperative", grid.servers[0].address.replace("127.0.0.1", "localhost")
    grid.cli("coop", "change", "server-0", "--address", new, "--dir", cooperative)
    grid.cli("publish", cooperative / "roster")

    def own():
        return json.loads(grid.cli("server", "status", "--json", "--dir", grid.settings_folder(0)).stdout)

    wait_for(lambda: own()["roster"] == 2)
    assert own()["address"] == new


def move(grid, number, new):
    """Returns once the grid's device has learnt of it, by looking at a file."""
    cap = grid.cli("put", "-", stdin=b"diary").text
    settings, server = grid.settings_folder(number) / "server.conf", grid.servers[number]
    settings.write_text(f"{settings.read_text().replace(server.address, new)}address = {new}\n")
    grid.restart(number)

    def is_remembered():
        grid.cli("check", cap)
        return load_device(grid.home).book().find(bytes.fromhex(server.id)).address == new

    wait_for(is_remembered)


def test_a_device_remembers_where_servers_have_moved_and_so_does_a_new_recovery_code(make_grid, tmp_path):
    grid = make_grid()
    grid.cli("alias", "create", "home")
    grid.cli("put", "-", "home:diary", stdin=b"diary")
    for number, port in enumerate(ports.reserve_new(grid.folder, 10)):
        move(grid, number, f"127.0.0.1:{port}")
    tenfold("join", grid.cli("recovery-code").text, "--home", tmp_path / "laptop")
    assert tenfold("get", "home:diary", "--home", tmp_path / "laptop").text == "diary"


def relist(grid, addresses):
    """All move at once, and the keeper publishes their addresses from the grid's device."""
    cooperative = grid.folder / "cooperative"
    for number, (server, new) in enumerate(zip(grid.servers, addresses, strict=True)):
        settings = grid.settings_folder(number) / "server.conf"
        settings.write_text(settings.read_text().replace(server.address, new))
        grid.cli("coop", "change", f"server-{number}", "--address", new, "--dir", cooperative)
    grid.restart(*range(10))
    grid.cli("publish", cooperative / "roster")


@pytest.mark.parametrize("in_a_roster", [False, True])
def test_an_idle_program_finds_the_servers_that_its_devices_folder_has_learnt_of(make_grid, in_a_roster):
    grid = make_grid()
    addresses = [f"127.0.0.1:{port}" for port in ports.reserve_new(grid.folder, 10)]
    with connect_blocking(grid.home) as program:
        diary = program.create(b"diary")
        if in_a_roster:
            relist(grid, addresses)
        else:
            for number, new in enumerate(addresses):
                move(grid, number, new)
        diary.append(b"!")
        assert diary.read() == b"diary!"


def test_codes_with_the_rosters_addresses_work_after_servers_have_moved(make_grid, tmp_path):
    grid = make_grid()
    laptop, moves = ("--home", tmp_path / "laptop"), list(enumerate(ports.reserve_new(grid.folder, 10)))
    invitation = coop(grid, "invite", "newcomer").text
    staying = Invitation.parse(invitation, Role.MEMBER).contacts[0][0]
    moves.sort(key=lambda move: bytes.fromhex(grid.servers[move[0]].id) == staying)
    for number, port in moves[:9]:
        move(grid, number, f"127.0.0.1:{port}")
    tenfold("join", invitation, *laptop)
    move(grid, moves[9][0], f"127.0.0.1:{moves[9][1]}")
    recovery_code, new_key = tenfold("recovery-code", *laptop).text, coop(grid, "rekey", "newcomer").text
    tenfold("rekey", new_key, "--no-unshare", *laptop)
    tenfold("join", recovery_code, "--rekey", new_key, "--no-unshare", "--home", tmp_path / "desktop")
