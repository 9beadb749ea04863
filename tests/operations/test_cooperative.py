"""Members, quotas and revocation, through the commands, on real servers."""

import csv
import json
import os
import re
import shutil
import subprocess

import pytest

from tenfold import TenfoldError, connect
from tests.live_grid import TENFOLD, LiveGrid, tenfold, wait_for

KIB = 1024


class Member:
    def __init__(self, grid, name, quota="15 GB"):
        self.home = grid.folder / name
        self.code = coop(grid, "invite", name, "--quota", quota).text
        self("join", self.code)

    def __call__(self, *arguments, **options):
        return tenfold(*arguments, "--home", self.home, **options)


def coop(grid, *arguments, **options):
    return tenfold("coop", *arguments, "--dir", grid.folder / "cooperative", **options)


def publish(grid):
    grid.cli("publish", grid.folder / "cooperative" / "roster")


def test_a_recovery_code_brings_aliases_back_and_an_invitation_does_not(shared_grid, tmp_path):
    ada = Member(shared_grid, "ada")
    ada("alias", "add", "notes", ada("mkdir").text)
    ada("put", "-", "notes:diary", stdin=b"dear diary")
    code = ada("recovery-code").text
    pasted = "Hi,\r\n\r\n" + "".join(f">  {code[at : at + 70]} \r\n" for at in range(0, len(code), 70)) + "\r\nBye"
    tenfold("join", "-", "--home", tmp_path / "phone", stdin=pasted.encode())
    assert tenfold("get", "notes:diary", "--home", tmp_path / "phone").text == "dear diary"
    tenfold("join", ada.code, "--anew", "--home", tmp_path / "treasurer")
    assert tenfold("get", "notes:diary", "--home", tmp_path / "treasurer", code=None).returncode


def test_an_invitation_that_has_been_used_points_to_the_recovery_code(shared_grid, tmp_path):
    code = Member(shared_grid, "mo").code  # Mo has stored nothing yet.
    assert b"recovery-code" in tenfold("join", code, "--home", tmp_path / "second", code=4).stderr
    assert not list(tmp_path.iterdir())


async def test_a_lost_device_is_shut_out_and_its_member_keeps_files_aliases_and_quota(make_grid, tmp_path):
    grid = make_grid()
    ida = Member(grid, "ida", quota="1 MB")
    ida("alias", "create", "home")
    ida("put", "-", "home:big", stdin=(big := os.urandom(700 * KIB)))
    recovery = ida("recovery-code").text
    tenfold("join", recovery, "--home", lost := tmp_path / "lost")
    codes = [ida.code]
    for theft in range(2):
        async with connect(lost, timeout_s=5) as thief:
            file = await thief.open("home:big")
            await file.stat()
            codes.append(coop(grid, "rekey", "ida").text)
            publish(grid)
            with pytest.raises(TenfoldError):  # Its connections were open, so they must have been closed.
                await file.truncate(0)
        assert b"tenfold rekey" in tenfold("get", "home:big", "--home", lost, code=4).stderr
        assert "shut out" in ida("rekey", codes[-1], "--no-unshare").text
        assert ida("rekey", codes[-2], "--no-unshare", code=None).returncode
        assert ida("get", "home:big").stdout == big
        lost = tmp_path / f"replacement-{theft}"
        tenfold("join", recovery, "--home", lost, code=4)
        tenfold("join", recovery, "--rekey", coop(grid, "code", "ida").text, "--no-unshare", "--home", lost)
    tenfold("join", ida("recovery-code").text, "--home", tmp_path / "phone")
    tenfold("append", "home:big", "-", "--home", tmp_path / "phone", stdin=b"more")
    wait_for(lambda: json.loads(ida("usage", "--json").text)["quota_bytes"] == 3 * 10**6)  # The rekey has lent 2 MB.
    coop(grid, "quota", "ida", "1 MB")
    publish(grid)
    assert b"quota" in ida("put", "-", "home:second", stdin=big, code=4).stderr
    ida("rm", "home:big"), ida("trash", "empty", "home:")
    wait_for(lambda: ida("put", "-", "home:second", stdin=big, code=None).returncode == 0)
    assert b"another member's" in grid.cli("rekey", codes[-1], code=2).stderr


def test_joining_wrongly_loses_nothing_and_never_repeats_the_code(shared_grid, tmp_path):
    bo = Member(shared_grid, "bo")
    keys = (bo.home / "keys.json").read_bytes()
    for arguments, message in [
        (["join", bo.code, "--home", bo.home], "already joined"),
        (["join", bo.code[:-40], "--home", tmp_path / "new"], "cut short"),
        (["join", bo.code[40:], "--home", tmp_path / "new"], "not a code"),
        (["server", "join", bo.code, "--dir", tmp_path / "new", "--data", tmp_path / "data"], "for a member"),
        (["recovery-code", bo.code], "unrecognized"),
    ]:
        [line] = tenfold(*arguments, code=2).stderr.decode().splitlines()
        assert message in line
        assert bo.code[50:70] not in line
    assert (bo.home / "keys.json").read_bytes() == keys
    assert not list(tmp_path.iterdir())


def test_joining_into_a_folder_that_others_use_is_refused(shared_grid, tmp_path):
    (tmp_path / "letter.txt").touch()
    tmp_path.chmod(0o755)
    code = coop(shared_grid, "invite", "gus").text
    assert b"open to other users" in tenfold("join", code, "--home", tmp_path, code=2).stderr
    assert (tmp_path.stat().st_mode & 0o777, os.listdir(tmp_path)) == (0o755, ["letter.txt"])


def test_over_quota_a_member_can_still_edit_shrink_and_delete(make_grid):
    grid = make_grid()
    cy = Member(grid, "cy", quota="1 MB")
    folder = cy("mkdir").text
    cy("put", "-", f"{folder}/big", stdin=os.urandom(800 * KIB))
    assert b"quota" in cy("put", "-", stdin=os.urandom(300 * KIB), code=4).stderr
    cy("append", f"{folder}/big", "-", stdin=os.urandom(300 * KIB), code=4)
    # The owner pays, whoever writes.
    grid.cli("append", f"{folder}/big", "-", stdin=os.urandom(300 * KIB), code=4)

    coop(grid, "quota", "cy", "1 kB", code=2)
    cy("write", f"{folder}/big", "-", "--offset", 0, stdin=(fresh := os.urandom(800 * KIB)))
    cy("truncate", f"{folder}/big", 700 * KIB + 1)
    assert cy("get", f"{folder}/big").stdout == fresh[: 700 * KIB + 1]
    cy("rm", f"{folder}/big"), cy("trash", "empty", folder)
    wait_for(lambda: cy("put", "-", stdin=os.urandom(800 * KIB), code=None).returncode == 0)

    cy("put", "-", stdin=os.urandom(2000 * KIB), code=4)
    coop(grid, "quota", "cy", "5 MB")
    publish(grid)
    cap = cy("put", "-", stdin=os.urandom(2000 * KIB)).text
    coop(grid, "quota", "cy", "1 MB")
    publish(grid)
    cy("write", cap, "-", "--offset", 5, stdin=b"still editable")
    cy("truncate", cap, 1900 * KIB)
    cy("append", cap, "-", stdin=bytes(range(256)) * 32, code=4)


def test_more_servers_do_not_multiply_a_quota(make_grid):
    """Each of 30 servers alone would allow the whole quota, which is three times too much in all."""
    grid = make_grid(30)
    di = Member(grid, "di", quota="2 MB")
    saved = 0
    while saved < 30 and di("put", "-", stdin=os.urandom(190_000), code=None).returncode == 0:
        saved += 1
    assert 10 <= saved <= 20


def test_growth_stops_at_four_fifths_of_the_disk_and_deleting_makes_room(tmp_path):
    with LiveGrid(tmp_path / "grid", disk="20 MB") as grid:
        folder = grid.cli("mkdir").text
        for number in range(30):
            result = grid.cli("put", "-", f"{folder}/{number}", stdin=os.urandom(3_000_000), code=None)
            if result.returncode:
                break
        assert (result.returncode, b"full" in result.stderr) == (4, True)
        used = [server["used_bytes"] for server in json.loads(grid.command("status", "--json").stdout)["servers"]]
        assert all(14e6 < size < 17e6 for size in used), used
        grid.cli("write", f"{folder}/0", "-", "--offset", 0, stdin=b"edited in place")
        for doomed in range(1, number):
            grid.cli("rm", "--final", f"{folder}/{doomed}")
        wait_for(lambda: grid.cli("put", "-", stdin=os.urandom(3_000_000), code=None).returncode == 0, poll_s=1)


def test_a_revoked_members_files_stay_readable_repairable_and_writable_by_others(make_grid):
    grid = make_grid()
    ed, fay = Member(grid, "ed"), Member(grid, "fay")
    cap = ed("put", "-", stdin=b"shared ledger").text
    coop(grid, "revoke", "ed")
    publish(grid)
    for arguments in (["get", cap], ["put", "-"], ["status"]):
        assert b"revoked" in ed(*arguments, stdin=b"x", code=4).stderr
    assert b"revoked" in ed("doctor", code=1).stdout
    assert b"revoked" in ed("usage", code=4).stderr
    tenfold("join", ed.code, "--home", grid.folder / "ed again", code=4)

    grid.kill(0)
    grid.wipe(0)
    grid.start(0)
    wait_for(lambda: 0 in grid.holders(cap))
    # This device has not yet heard of the revocation.
    assert b"roster here is old" in fay("doctor").stdout
    fay("append", cap, "-", stdin=b", continued")
    assert fay("get", cap).text == "shared ledger, continued"


def test_the_cooperative_refuses_changes_that_make_no_sense(shared_grid):
    roster = (shared_grid.folder / "cooperative" / "roster").read_bytes()
    address = shared_grid.servers[0].address
    for arguments, message in [
        (["retire", "server-3"], "fewer than 10"),
        (["retire", "nobody"], "no server named"),
        (["recall", "server-3"], "not retired with --gone"),
        (["revoke", "nobody"], "no member named"),
        (["invite", " MEMBER "], "already a member"),
        (["admit", "Server-3", "--address", "127.0.0.1:1", "--disk", "1 TB"], "two servers would be named"),
        (["admit", "twin", "--address", address, "--disk", "1 TB"], "both have the address"),
        (["admit", "new", "--address", "127.0.0.1", "--disk", "1 TB"], "not HOST:PORT"),
        (["admit", "new", "--address", "127.0.0.1:1", "--disk", "3"], "give a unit"),
        (["code", "nobody", "--server"], "no server named"),
    ]:
        assert message in coop(shared_grid, *arguments, code=2).stderr.decode()
    assert (shared_grid.folder / "cooperative" / "roster").read_bytes() == roster


def test_a_name_that_the_locale_cannot_write_is_named_as_the_cause(tmp_path):
    rows = "".join(f"Förge {number},127.0.0.1:{7310 + number},2 TB,\n" for number in range(10))
    (tmp_path / "servers.csv").write_bytes(f"name,address,disk,zone\n{rows}".encode())
    ascii_only = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    result = tenfold("coop", "found", "servers.csv", cwd=tmp_path, env=ascii_only, code=2)
    assert result.stderr == b"tenfold: a name cannot be written in ascii; use a UTF-8 locale\n"


def test_members_are_invited_from_a_table_all_or_none(shared_grid, tmp_path):
    (table := tmp_path / "members.csv").write_text(
        'name,mail,quota\n"Ito, Jun",j@example.org,2 GB\nKai,k@example.org\n'
    )
    printed = coop(shared_grid, "invite", "--table", table).text
    _, jun, kai = csv.reader(printed.splitlines())
    assert (jun[:3], kai[3]) == (["Ito, Jun", "j@example.org", "2 GB"], coop(shared_grid, "code", "kai").text)
    assert coop(shared_grid, "code", "--table", table).text == printed
    tenfold("join", jun[3], "--home", tmp_path / "jun")
    table.write_text("name\nLou\nKai\n#N/A\n")
    assert b"is not a name" in coop(shared_grid, "invite", "--table", table, code=2).stderr
    listed = coop(shared_grid, "list").text
    assert re.search("Ito, Jun <j@example.org> +2 GB.*\nKai <k@example.org> +15 GB", listed) and "Lou" not in listed


def test_a_table_is_imported_again_with_new_rows_and_namesakes(shared_grid, tmp_path):
    def invited(rows, code=0):
        table.write_text(f"Name,Email,Phone\n{rows}")
        result = coop(shared_grid, "invite", "--table", table, code=code)
        return {row[1]: row[3] for row in list(csv.reader(result.text.splitlines()))[1:]}

    table, rows = tmp_path / "members.csv", "Noa,noa@example.org,1\nUma,uma@example.org,2\n"
    coop(shared_grid, "invite", "Uma")
    first = invited(rows)
    assert first.keys() == {"noa@example.org"} and invited(rows) == {}
    assert invited(f"{rows}Uma,other@example.org,3\n", code=2) == invited(f"{rows}NOA,noa@example.org,\n", code=2) == {}
    second = invited(f"Noa,noa2@example.org,3\n{rows}")
    assert second.keys() == {"noa2@example.org"} and second["noa2@example.org"] != first["noa@example.org"]
    assert coop(shared_grid, "code", "Noa <noa@example.org>").text == first["noa@example.org"]
    assert b"could be" in coop(shared_grid, "code", "Noa", code=2).stderr

    folder = shutil.copytree(shared_grid.folder / "cooperative", tmp_path / "copy")
    tenfold("coop", "revoke", "Uma", "nobody", "--dir", folder, code=2)
    assert not re.search("Uma.*revoked", tenfold("coop", "list", "--dir", folder).text)
    table.write_text("name,mail\nNoa,noa2@example.org\n")
    tenfold("coop", "revoke", "Uma", "--table", table, "--dir", folder)
    listed = tenfold("coop", "list", "--dir", folder).text
    assert re.findall(r"^(Uma|Noa \S+) .*revoked", listed, re.MULTILINE) == ["Uma", "Noa <noa2@example.org>"]


@pytest.mark.parametrize("role", ["server", "member", "keeper"])
def test_the_name_of_every_new_folder_is_synced(shared_grid, tmp_path, role):
    rows = "".join(f"s{number},127.0.0.1:{number + 1},1 TB\n" for number in range(10))
    (tmp_path / "servers.csv").write_text(f"name,address,disk\n{rows}")
    (top := tmp_path / "top").mkdir()
    if role == "keeper":
        command = ["coop", "found", tmp_path / "servers.csv", "--dir", top / "a/b/c"]
    elif role == "member":
        command = ["join", coop(shared_grid, "invite", "hal").text, "--home", top / "a/b/c"]
    else:
        tenfold("coop", "found", tmp_path / "servers.csv", "--dir", tmp_path / "keeper")
        invitation = tmp_path / "keeper/invitations/s0.txt"
        command = ["server", "join", invitation, "--dir", top / "a/b/c", "--data", top / "d/e/f"]
    tracing = ["strace", "-fy", "-e", "trace=/^mkdir,fsync", "-o", tmp_path / "calls"]
    subprocess.run([*tracing, *TENFOLD, *command], check=True, capture_output=True)
    calls = (tmp_path / "calls").read_text()
    made = list(re.finditer(rf'mkdir.*"({top}.*)/[a-f]".* = 0', calls))
    assert len(made) >= 3 and all(f"<{folder[1]}>" in calls[folder.end() :] for folder in made), calls


def test_usage_tells_a_revoked_member_so_where_quotas_are_listed(make_grid):
    ed = Member(grid := make_grid(), "ed")
    coop(grid, "quota", "ed", "1 GB")
    publish(grid)
    wait_for(lambda: "1 GB" in ed("usage").text)
    coop(grid, "revoke", "ed")
    publish(grid)
    wait_for(lambda: ed("usage", code=None).returncode == 4)
