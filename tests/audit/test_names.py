"""The fixed names, outputs and exit codes, on a calm grid."""

import json
from pathlib import Path

import pytest

import tenfold
from tests.audit import outside


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    with outside.Grid(tmp_path_factory.mktemp("audit"), 10) as grid:
        yield grid


def fails(result, code):
    assert (result.returncode, result.stdout, result.stderr.count(b"\n")) == (code, b"", 1), result
    assert b"tf1" not in result.stderr


def test_grid_json_describes_the_servers_and_keys_are_not_with_the_data(grid):
    assert set(grid.listing()) == {"home", "servers"}
    assert len({server["id"] for server in grid.servers}) == 10
    for index, server in enumerate(grid.servers):
        assert set(server) == {"index", "id", "pid", "address", "dir"}
        assert server["index"] == index and outside.is_alive(server["pid"])
        assert not [path for path in Path(server["dir"]).iterdir() if path.suffix in (".json", ".conf")]
    assert grid.are_ready(grid.everyone)


def test_commands_behave_as_on_a_posix_file(grid, tmp_path):
    cap = grid.put(b"")
    assert grid.do("get", cap) == b""
    grid.do("write", cap, "-", "--offset", 5000, data=b"abc")
    grid.do("write", cap, "-", "--offset", 9000, data=b"")
    grid.do("append", cap, "-", data=b"def")
    assert grid.do("get", cap) == bytes(5000) + b"abcdef"
    assert grid.do("get", cap, "--offset", 5004, "--length", 99) == b"ef"
    assert grid.do("get", cap, "--offset", 5006) == grid.do("get", cap, "--offset", 10**9) == b""
    assert grid.do("get", cap, "--length", 0) == b""
    grid.do("truncate", cap, 5001)
    grid.do("truncate", cap, 5003)
    grid.do("get", cap, tmp_path / "out")
    assert (tmp_path / "out").read_bytes() == bytes(5000) + b"a\0\0"
    before = grid.stat(cap)
    (tmp_path / "in").write_bytes(b"short")
    grid.do("put", tmp_path / "in", cap)
    after = grid.stat(cap)
    assert set(after) == {"size", "sequence", "version"}
    assert after["size"] == 5 and after["sequence"] > before["sequence"] and after["version"] != before["version"]
    assert grid.do("get", cap, "-") == b"short"


def test_caps_weaken_offline_and_allow_only_their_part(grid):
    cap = grid.put(b"secret")
    read_cap = outside.output(outside.tenfold("cap", "read", cap)).decode().strip()
    verify_cap = outside.output(outside.tenfold("cap", "verify", read_cap)).decode().strip()
    assert grid.do("get", read_cap) == b"secret"
    fails(grid.run("append", read_cap, "-", data=b"x"), 4)
    fails(grid.run("truncate", read_cap, 0), 4)
    fails(grid.run("get", verify_cap), 4)
    assert outside.tenfold("cap", "read", verify_cap).returncode in (2, 4)
    grid.do("repair", verify_cap)
    found, stat = grid.check(verify_cap), grid.stat(cap)
    assert found["shares"] == 10
    assert sorted(server["share"] for server in found["servers"]) == list(range(10))
    assert {server["id"] for server in found["servers"]} == {server["id"] for server in grid.servers}
    assert {(each["sequence"], each["version"]) for each in found["servers"]} == {(stat["sequence"], stat["version"])}


def test_bad_input_gets_one_line_and_loses_nothing(grid, tmp_path):
    cap, out = grid.put(b"kept"), tmp_path / "out"
    out.write_bytes(b"mine")
    fails(grid.run("get", cap[:-9] + ("a" if cap[-9] != "a" else "b") + cap[-8:], out), 2)
    fails(grid.run("get", cap[:-1], out), 2)
    fails(grid.run("put", tmp_path / "missing", cap), 2)
    fails(grid.run("write", cap, "-", "--offset", -1, data=b"x"), 2)
    fails(grid.run("truncate", cap, 1 << 40), 2)
    fails(grid.run("append", cap, "-", "--if-version", "0" * 64, data=b"x"), 4)
    fails(grid.run("get", cap, home=tmp_path / "no-device"), 2)
    fails(outside.tenfold("grid", "start", "--dir", grid.path, 10), 2)
    assert out.read_bytes() == b"mine" and grid.do("get", cap) == b"kept"


def test_servers_hold_neither_content_nor_caps(grid):
    cap = grid.put(b"plain words " * 1000)
    grid.do("repair", cap)
    for path in filter(Path.is_file, [*grid.path.glob("data/*/log-*"), *grid.path.glob("servers/**/*")]):
        assert b"plain words" not in path.read_bytes() and cap.encode() not in path.read_bytes()


async def test_the_python_names(grid):
    async with tenfold.connect(grid.new_home()) as one, tenfold.connect(str(grid.new_home())) as two:
        file = await one.create(b"hello")
        await file.write(7, b"!")
        await file.append(b"?!")
        await file.truncate(9)
        other = await two.open(str(file.cap))
        assert await other.read() == grid.do("get", file.cap) == b"hello\0\0!?"
        assert (await other.read(1, 2), await other.read(8), await other.read(99, 1)) == (b"el", b"?", b"")
        with pytest.raises(tenfold.RefusedError):
            await (await two.open(str(file.cap.read_cap()))).append(b"x")
    for error in (tenfold.UnavailableError, tenfold.RefusedError, tenfold.OutcomeUnknownError):
        assert issubclass(error, tenfold.TenfoldError)


def test_check_prints_its_json_with_every_server_down(tmp_path):
    with outside.Grid(tmp_path, 10) as grid:
        cap = grid.put(b"x")
    result = grid.run("check", cap, "--json")
    found = json.loads(result.stdout)
    assert (result.returncode, found["shares"], found["servers"]) == (3, 0, [])
    for result in outside.each(lambda words: grid.run(*words), [("get", cap), ("truncate", cap, 0), ("repair", cap)]):
        fails(result, 3)
