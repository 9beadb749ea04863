"""A roster descends from the one that it replaces, and a keeper can go on from an outdated copy of the folder."""

import shutil

import msgspec
import pytest

from tenfold.config.cooperative import Cooperative, Offer
from tenfold.config.keys import keep_roster
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES
from tests.frozen.archive import ARCHIVES, unpack
from tests.live_grid import tenfold, wait_for
from tests.operations.test_cooperative import Member, coop, publish


def offer(name, port):
    return Offer(name, f"127.0.0.1:{port}", 10**12, "")


def copy_of(cooperative, folder):
    with Cooperative.open(shutil.copytree(cooperative.path, folder)) as copy:
        return copy


def book_of(cooperative):
    return AddressBook(cooperative.roster, cooperative.roster_raw)


@pytest.fixture(params=[None, *ARCHIVES], ids=lambda archive: archive.name if archive else "new")
def keeper(request, tmp_path):
    """A cooperative that was founded by this release or by an earlier one."""
    if request.param:
        unpack(request.param, tmp_path / "grid")
    else:
        Cooperative.found(tmp_path / "grid/cooperative", [offer(f"s{n}", n + 1) for n in range(12)])
    with Cooperative.open(tmp_path / "grid/cooperative") as cooperative:
        for name in "Ida", "Kit":
            cooperative.invite(name, 10**9)
    return cooperative


def test_a_stolen_laptop_stays_out_when_the_keeper_works_from_an_older_copy(make_grid, tmp_path):
    grid = make_grid()
    ida, stolen, folder = Member(grid, "ida"), tmp_path / "stolen", grid.folder / "cooperative"
    shutil.copytree(ida.home, stolen)
    shutil.copytree(folder, tmp_path / "older")
    code = coop(grid, "rekey", "ida").text
    publish(grid)
    ida("rekey", code, "--no-unshare")
    assert b"already has roster 2" in grid.cli("publish", folder / "roster", code=4).stderr
    shutil.copytree(tmp_path / "older", folder, dirs_exist_ok=True)
    for quota in None, "2 GB", "3 GB":  # Its serial is below the servers', equal to it, and above it.
        if quota:
            coop(grid, "quota", "ida", quota)
        assert b"coop catch-up" in grid.cli("publish", folder / "roster", code=4).stderr
        tenfold("put", "-", "--home", stolen, code=4)
    tenfold("join", coop(grid, "invite", "jo").text, "--roster", folder / "roster", "--home", tmp_path / "jo")
    assert b"different copies" in tenfold("doctor", "--home", tmp_path / "jo", code=1).stdout

    coop(grid, "catch-up", grid.home / "servers-roster")
    publish(grid)
    tenfold("put", "-", "--home", stolen, code=4)
    wait_for(lambda: "3 GB" in ida("usage").text)
    ida("put", "-")
    tenfold("put", "-", "--home", tmp_path / "jo")
    tenfold("doctor", "--home", tmp_path / "jo")


def test_descent_is_checked_across_rosters_that_were_missed(keeper, tmp_path):
    older, slept = copy_of(keeper, tmp_path / "older"), book_of(keeper)
    keeper.rekey("Ida")
    rekeyed, device = book_of(keeper), copy_of(keeper, tmp_path / "device").path
    kept = (device / "roster").read_bytes()
    for quota in range(5):
        keeper.set_quota("Kit", quota)
        older.set_quota("Kit", quota)
    with pytest.raises(Refusal):
        rekeyed.take_roster(older.roster_raw)
    keep_roster(device, older.roster, older.roster_raw)
    assert (device / "roster").read_bytes() == kept
    assert slept.take_roster(keeper.roster_raw) and rekeyed.take_roster(keeper.roster_raw)


def in_first_format(cooperative, serial):
    fields = msgspec.msgpack.decode(cooperative.book.roster_raw[1:-64]) | {"serial": serial}
    for name in "mark", "ancestors", "traced_from", "features", "sections":
        fields.pop(name, None)
    signed = b"\1" + msgspec.msgpack.encode(fields)
    return signed + cooperative._signer.sign("roster", signed)


def test_rosters_of_the_first_format_lead_up_to_the_new_ones_and_never_replace_them(keeper):
    keeper.set_quota("Kit", 1)
    slept = AddressBook(Roster.verify(in_first_format(keeper, 20), keeper.roster.cooperative))
    (keeper.path / "roster").write_bytes(in_first_format(keeper, 25))
    with Cooperative.open(keeper.path) as upgraded:
        upgraded.revoke("Ida")
    assert slept.take_roster(upgraded.roster_raw)
    with pytest.raises(Refusal):
        slept.take_roster(in_first_format(keeper, 30))


def test_a_copy_that_has_signed_nothing_just_takes_the_servers_roster(keeper, tmp_path):
    older = copy_of(keeper, tmp_path / "older")
    keeper.rekey("Ida")
    older.catch_up(keeper.roster, keeper.roster_raw)
    assert (older.path / "roster").read_bytes() == keeper.roster_raw
    assert older.member_invitation("Ida") == keeper.member_invitation("Ida")
    with pytest.raises(BadInputError, match="already has all"):
        older.catch_up(keeper.roster, keeper.roster_raw)


@pytest.mark.parametrize("swapped", [False, True])
def test_catching_up_shuts_out_whoever_either_copy_shuts_out(keeper, tmp_path, swapped):
    keeper.invite("Lee", 10**9)
    keeper.rekey("Ida")
    one, other = keeper, copy_of(keeper, tmp_path / "other")
    for copy in one, other:
        copy.rekey("Kit")
    one.rekey("Ida")
    one.admit([offer("mill", 101)])
    other.revoke("Lee")
    other.admit([offer("barn", 102)])
    other.change_servers([], [other.server("barn").key])
    ida, kit = one.member_invitation("Ida").keys, one.member_invitation("Kit").keys
    books = book_of(one), book_of(other)
    own, grid = (other, one) if swapped else (one, other)

    assert own.catch_up(grid.roster, grid.roster_raw) == [own.member("Kit").key]
    assert all(book.take_roster(own.roster_raw) for book in books)
    assert own.member_invitation("Ida").keys == ida and own.member_invitation("Kit").keys != kit
    assert {own.member("Lee").key, own.server("barn").key} <= own.roster.barred
    assert own.server("mill").spot != own.server("barn").spot and own.server("barn").key in own.roster.ends


def test_features_and_sections_of_a_later_build_outlast_amendments(keeper):
    later = keeper.roster.amended(features=("teleport",), sections={"relays": b"\x91\1"})
    (keeper.path / "roster").write_bytes(later.sign(keeper._signer))
    with Cooperative.open(keeper.path) as cooperative:
        cooperative.revoke("Ida")
    (book := book_of(keeper)).take_roster(cooperative.roster_raw)
    assert (book.roster.features, book.roster.sections["relays"]) == (("teleport",), b"\x91\1")


def test_no_roster_is_signed_that_could_not_be_published_and_rekeys_have_the_last_room(tmp_path):
    cooperative = Cooperative.found(tmp_path / "coop", [offer(f"s{port}", port) for port in range(1, 11)])
    cooperative.invite("Bob", 1)
    cooperative._issue(revoked=tuple(number.to_bytes(32) for number in range(46_000)))
    with pytest.raises(RefusedError, match="could not be published"):
        cooperative._issue(revoked=tuple(number.to_bytes(32) for number in range(47_000)))
    cooperative.rekey("Bob")
    assert cooperative.roster.serial == 3 and len(cooperative.roster_raw) < MAX_FRAME_BYTES


def test_a_revocation_that_would_stop_saves_is_published_only_by_force(make_grid):
    grid = make_grid()
    for port, name in enumerate("abcd", 1):
        coop(grid, "admit", name, "--address", f"127.0.0.1:{port}", "--disk", "1 TB")
    roster = grid.folder / "cooperative" / "roster"
    with Cooperative.open(roster.parent) as cooperative:
        tenth = cooperative.roster.servers[9].name
    coop(grid, "retire", tenth, "--gone")
    assert b"do not answer: a, b, c, d." in grid.cli("publish", roster, code=4).stderr
    assert b"have taken roster" in grid.cli("publish", roster, "--force").stdout


def test_so_is_a_roster_that_shuts_out_the_seventh_running_server(make_grid, tmp_path):
    grid = make_grid()
    for index in range(3):
        grid.kill(index)
    coop(grid, "admit", "mill", "--address", "127.0.0.1:1", "--disk", "1 TB")
    for change in ("retire", "server-3", "--gone"), ("rekey", "server-3", "--server"):
        tenfold("coop", *change, "--dir", copy := shutil.copytree(grid.folder / "cooperative", tmp_path / change[0]))
        assert b"which are running: server-3." in grid.cli("publish", copy / "roster", code=4).stderr
    grid.cli("put", "-")
