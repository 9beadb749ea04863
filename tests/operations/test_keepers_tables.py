"""Admitting, retiring and changing quotas by the table, and where quotas are kept."""

import pytest

from tenfold.config.cooperative import Cooperative
from tenfold.config.members import Applicant
from tenfold.errors import BadInputError
from tests.live_grid import tenfold, wait_for
from tests.operations.test_cooperative import Member, coop, publish
from tests.operations.test_rosters import copy_of, offer


@pytest.fixture
def keeper(tmp_path):
    cooperative = Cooperative.found(tmp_path / "cooperative", [offer(f"s{n}", n + 1) for n in range(12)])
    cooperative.invite_all([Applicant(name, 10**9) for name in ("Zoë <z@example.org>", "Ida", "Kit")])
    return cooperative


def by_table(keeper, verb, table, *more, code=0):
    (path := keeper.path.parent / "table.csv").write_bytes(table.encode() if isinstance(table, str) else table)
    return tenfold("coop", verb, "--table", path, *more, "--dir", keeper.path, code=code)


def reopened(keeper):
    with Cooperative.open(keeper.path) as cooperative:
        return cooperative


def quotas(keeper):
    keeper = reopened(keeper)
    return [keeper.quota_of(member) for member in keeper.members.all]


@pytest.mark.parametrize(
    "table",
    [
        "\ufeffName;E-Mail;Quota (GB)\r\nZoë;z@example.org;20\r\nIda;;\r\nkit;;0.5\r\n;;\r\n",
        'sep=,\nname,quota\n"Zoë",20 GB\nKit,500 MB',
        "Quota\tName\r20 GB\tz@example.org\r500 MB\tKit\r",
    ],
)
def test_a_table_of_quotas_is_read_as_spreadsheets_save_it(keeper, table):
    assert "1 raised, 1 lowered" in by_table(keeper, "quota", table).text
    assert quotas(keeper) == [20 * 10**9, 10**9, 5 * 10**8]
    assert reopened(keeper).roster.serial == 2 and not reopened(keeper).roster.quotas


SERVERS = "name,address,disk\nnew,127.0.0.1:20,1 TB\n"


@pytest.mark.parametrize(
    ("verb", "table", "cause"),
    [
        ("quota", "name,quota\nIda,2 GB\nNobody,2 GB\n", "line 3: there is no member named 'Nobody'"),
        ("quota", "name,quota\nIda,2 GB\nKit,lots\n", "line 3"),
        ("quota", "name,quota\nIda,2 GB\nida,3 GB\n", "line 3: an earlier row"),
        ("quota", "name,quota\nZoë,2 GB\nz@example.org,3 GB\n", "could both be the member"),
        ("quota", "name,space\nIda,2 GB\n", "a column named quota"),
        ("quota", "name,quota\nIda,1 GB\n", "has that quota already"),
        ("quota", "name,quota\nZoë,2 GB\n".encode("cp1252"), "not UTF-8"),
        ("quota", b"PK\3\4\0\0", "is a workbook"),
        ("admit", SERVERS + "other,nowhere,1 TB\n", "line 3"),
        ("admit", SERVERS + "other,127.0.0.1:1,1 TB\n", "would both have the address"),
        ("admit", SERVERS + "S1,127.0.0.1:21,1 TB\n", "already a server named 's1'"),
        ("retire", "name\ns1\ns99\n", "line 3: the roster has no server named 's99'"),
        ("retire", "name;gone\ns1;perhaps\n", "line 2: under 'gone', write yes or no"),
        ("retire", "name,stolen\ns1,yes\n", "yes or no under 'stolen'"),
        ("retire", "name,retire\ns1,yes\ns2,no\n", "every row"),
        ("revoke", "name,left\nIda,yes\nKit,no\n", "every row"),
        ("retire", "name\ns1\ns2\ns3\n", "fewer than 10"),
    ],
)
def test_a_bad_table_names_its_fault_and_changes_nothing(keeper, verb, table, cause):
    def files():
        return {path: path.read_bytes() for path in keeper.path.rglob("*") if path.is_file()}

    before, result = files(), by_table(keeper, verb, table, code=None)
    assert result.returncode in (2, 4) and cause in result.stderr.decode() and files() == before


def test_servers_are_admitted_and_retired_by_the_table_in_one_roster_each(keeper):
    table = "\ufeffName;Address;Disk (TB)\r\ns0;127.0.0.1:1;1\r\nmill;127.0.0.1:20;2\r\nbarn;127.0.0.1:21;3\r\n"
    assert "Listed already: 1 row" in by_table(keeper, "admit", table).text
    assert {path.name for path in (keeper.path / "invitations").iterdir()} == {"mill.txt", "barn.txt"}
    by_table(keeper, "retire", "Name,Gone?\ns1,Yes\ns2,no\ns3,\n")
    roster = reopened(keeper).roster
    assert (roster.serial, len(roster.servers), roster.revoked) == (3, 14, (roster.servers[1].key,))
    assert [server.name for server in roster.servers if server.retired] == ["s1", "s2", "s3"]


def test_admitting_a_table_again_writes_the_invitations_that_a_killed_run_did_not(keeper):
    keeper.admit([offer("new", 20)])
    assert "new.txt" in by_table(keeper, "admit", SERVERS).text
    tenfold(
        "server", "join", keeper.path / "invitations/new.txt", "--dir", "own", "--data", "d", cwd=keeper.path.parent
    )
    by_table(keeper, "admit", SERVERS, code=4)


def test_raising_everyone_lowers_nobody_and_counts_for_later_members(keeper):
    keeper.set_quota("Ida", 10**11)
    tenfold("coop", "quota", "--all", "20 GB", "--dir", keeper.path)
    tenfold("coop", "quota", "--all", "19 GB", "--dir", keeper.path, code=4)
    by_table(keeper, "invite", "name,quota\nLee,\nMax,1 GB\n")
    assert [size // 10**9 for size in quotas(keeper)] == [20, 100, 20, 20, 1]


def test_a_raise_for_everyone_outlasts_catching_up(keeper, tmp_path):
    keeper.raise_quotas(20 * 10**9)
    other = copy_of(keeper, tmp_path / "other")
    other.revoke("Kit")
    keeper.raise_quotas(30 * 10**9)
    keeper.catch_up(other.roster, other.roster_raw)
    assert {keeper.usual_quota_bytes, *quotas(keeper)} == {30 * 10**9}


def test_the_quotas_of_forty_thousand_members_stay_out_of_the_roster(keeper):
    keeper.set_quota("Ida", 5)
    everyone = {(number * 0x9E3779B97F4A7C15 % 2**64).to_bytes(8) * 4: 2 * 10**10 for number in range(40_000)}
    keeper._issue(quotas=everyone)
    assert quotas(keeper)[1] == 5 and len(keeper.book.roster_raw) < 6000


def test_catching_up_with_a_devices_copy_would_lose_quotas_and_is_refused(keeper, tmp_path):
    keeper.set_quota("Ida", 2)
    older = copy_of(keeper, tmp_path / "older")
    keeper.set_quota("Kit", 3)
    with pytest.raises(BadInputError, match="lacks the members' quotas"):
        older.catch_up(keeper.roster, keeper.book.roster_raw)
    older.catch_up(keeper.roster, keeper.book.roster_raw, own_quotas=True)
    assert quotas(older)[1:] == [2, 10**9]
    assert older.roster.continues(keeper.roster) and older.book.quotas.belongs_to(older.roster)


def test_quotas_from_two_copies_of_the_folder_meet_on_a_running_grid(make_grid, tmp_path):
    grid = make_grid()
    ida, kit = Member(grid, "ida", "1 MB"), Member(grid, "kit")
    with Cooperative.open(grid.folder / "cooperative") as keeper:
        pass
    older = copy_of(keeper, tmp_path / "older")
    by_table(keeper, "quota", "name,quota\nkit,1 MB\n")
    publish(grid)
    older.set_quota("ida", 9 * 10**6)
    home = tmp_path / "courier"
    tenfold("join", coop(grid, "invite", "courier").text, "--home", home)
    tenfold("publish", older.path / "roster", "--home", home, code=4)
    tenfold("coop", "catch-up", home / "servers-roster", "--dir", older.path)
    (bare := tmp_path / "bare").write_bytes(reopened(older).book.roster_raw)
    assert b"lacks the members' quotas" in tenfold("publish", bare, "--home", home, code=4).stderr
    tenfold("publish", older.path / "roster", "--home", home)
    data = bytes(range(256)) * 8000
    wait_for(lambda: not ida("put", "-", stdin=data, code=None).returncode)
    assert b"quota" in kit("put", "-", stdin=data, code=4).stderr


def test_a_revoked_member_gets_no_dead_code_and_can_be_reinstated(make_grid):
    grid = make_grid()
    jun = Member(grid, "jun")
    cap = jun("put", "-", stdin=b"mine").text
    coop(grid, "revoke", "jun")
    publish(grid)
    jun("get", cap, code=4)
    (table := grid.folder / "members.csv").write_text("name\njun\n")
    for verb in "invite", "code":
        assert b"coop reinstate" in coop(grid, verb, "jun", code=2).stderr
        result = coop(grid, verb, "--table", table)
        assert b"coop reinstate" in result.stderr and result.text == "name,invitation"
    coop(grid, "reinstate", "jun")
    publish(grid)
    assert jun("get", cap).text == "mine"
