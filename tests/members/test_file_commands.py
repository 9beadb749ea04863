"""put, get, write, append, truncate, stat and cap, with good input and bad."""

import contextlib
import json
import os
import pty
import random
import resource
import signal
import subprocess
import termios
from pathlib import Path

import pytest

from tenfold.cli import progress
from tenfold.cli.main import main
from tenfold.format.caps import WriteCap
from tests.live_grid import TENFOLD, tenfold, wait_for

DATA = random.Random(0).randbytes(3_000_000)


@pytest.fixture
def cap(grid):
    return str(grid.create(DATA).cap)


@pytest.fixture
def start(shared_grid):
    """Starts a command without waiting for it."""
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
            # A test run in the background of a script inherits an ignored SIGINT.
            command = ["env", "--default-signal=INT", *TENFOLD, *map(str, arguments), "--home", shared_grid.home]
            process = stack.enter_context(subprocess.Popen(command, **options))
            stack.callback(process.kill)
            return process

        yield start


def test_the_commands_behave_as_on_a_posix_file(cli, tmp_path):
    (tmp_path / "in").write_bytes(b"0123456789")
    cap = cli("put", tmp_path / "in").text
    cli("write", cap, "-", "--offset", 12, stdin=b"ab")
    cli("append", cap, tmp_path / "in")
    cli("truncate", cap, 16)
    cli("write", cap, "-", "--offset", 99)
    assert cli("get", cap).stdout == b"0123456789\0\0ab01"
    assert cli("get", cap, "--offset", 13, "--length", "1KiB").stdout == b"b01"
    assert cli("get", cap, "--offset", 16).stdout == cli("get", cap, "--length", 0).stdout == b""
    stat = json.loads(cli("stat", cap, "--json").stdout)
    assert (list(stat), stat["size"]) == (["size", "sequence", "version"], 16)
    assert cli("put", "-", cap, stdin=DATA).stdout == b""
    cli("get", "--offset", 1, cap, tmp_path / "out")
    assert (tmp_path / "out").read_bytes() == DATA[1:]


def test_options_may_stand_between_the_arguments(cli, grid, cap, tmp_path):
    cli("get", cap, "--length", 5, tmp_path / "out")
    cli("put", tmp_path / "out", "--if-version", grid.open(cap).stat().version, cap)
    assert grid.open(cap).read() == DATA[:5]


def test_put_sends_only_what_changed(shared_grid, grid, cap, tmp_path, sending):
    changed = DATA[:1_000_000] + b"new" + DATA[1_000_003:]
    (tmp_path / "in").write_bytes(changed)
    with sending() as sent:
        assert main(["put", str(tmp_path / "in"), cap, "--home", str(shared_grid.home)]) == 0
    assert 10_000 < sent.bytes < 128 * 1024
    assert grid.open(cap).read() == changed


def test_an_edit_can_depend_on_the_version(cli, fails, grid, cap):
    version = grid.open(cap).stat().version
    cli("truncate", cap, 3, "--if-version", version)
    for edit in (["append", cap, "-"], ["write", cap, "-", "--offset", 0], ["put", "-", cap], ["truncate", cap, 0]):
        assert "has changed" in fails(4, *edit, "--if-version", version, stdin=b"x")
    assert grid.open(cap).read() == DATA[:3]


def test_caps_weaken_offline_and_never_strengthen(cli, fails, cap, tmp_path):
    nowhere = {"TENFOLD_HOME": str(tmp_path / "none")}
    read = tenfold("cap", "read", f" {cap.upper()}\r\n", env=nowhere).text
    verify = tenfold("cap", "verify", read, env=nowhere).text
    assert cli("get", read, "--length", 9).stdout == DATA[:9]
    assert json.loads(cli("stat", verify, "--json").stdout)["size"] == len(DATA)
    for command in (["cap", "read", verify], ["cap", "write", read], ["get", verify]):
        fails(4, *command)
    for edit in (["append", read, "-"], ["put", "-", read], ["truncate", read, 0], ["rm", read]):
        assert "read-only" in fails(4, *edit, stdin=b"x")
    assert cli("get", cap).stdout == DATA


def test_bad_input_gives_one_line_and_changes_nothing(fails, grid, root, cap, tmp_path):
    before = grid.open(cap).stat()
    mistyped = cap[:20] + ("a" if cap[20] != "a" else "b") + cap[21:]
    for cause, *command in [
        ("mistyped", "get", mistyped),
        ("mistyped", "get", cap[:-5]),
        ("neither a cap", "get", "notes.txt"),
        ("neither a cap", "put", "-", ""),
        ("newer release", "get", "tf2" + cap[3:]),
        ("No such file", "put", tmp_path / "missing", cap),
        ("No such file", "put", cap, cap),
        ("Is a directory", "put", tmp_path, cap),
        ("Is a directory", "get", cap, tmp_path),
        ("No such file", "get", cap, tmp_path / "missing" / "out"),
        ("unrecognized", "stat", cap, cap),
        ("--offset", "write", cap, "-"),
        ("negative", "write", cap, "-", "--offset", -1),
        ("number of bytes", "truncate", cap, "lots"),
        ("number of bytes", "truncate", cap, "1.5"),
        ("at most 4 GiB", "truncate", cap, "5GiB"),
        ("at most 4 GiB", "write", cap, "-", "--offset", 1 << 70),
        ("hexadecimal", "append", cap, "-", "--if-version", "7"),
        ("is a directory", "append", root.cap(), "-"),
        ("not a directory", "get", f"{cap}/name"),
        ("not a device folder", "get", cap, "--home", tmp_path),
    ]:
        assert cause in fails(2, *command, stdin=b"x")
    assert grid.open(cap).stat() == before


def test_a_deleted_or_unknown_file_is_unavailable_and_out_survives(cli, fails, cap, tmp_path):
    (out := tmp_path / "out").write_bytes(b"precious")
    cli("rm", cap)
    assert "deleted" in fails(3, "get", cap, out)
    fails(3, "get", cap, out, "--follow")
    fails(3, "append", cap, "-", stdin=b"x")
    fails(3, "get", WriteCap(bytes(32)), out)
    assert (out.read_bytes(), os.listdir(tmp_path)) == (b"precious", ["out"])


def test_a_full_local_disk_gives_one_line_and_out_survives(start, fails, cap, tmp_path):
    (out := tmp_path / "out").write_bytes(b"precious")
    process = start("get", cap, out, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20)))
    assert (process.communicate()[1], process.returncode) == (f"tenfold: {out}: File too large\n".encode(), 1)
    assert (out.read_bytes(), os.listdir(tmp_path)) == (b"precious", ["out"])
    assert "/dev/full: No space left" in fails(1, "get", cap, "/dev/full")
    for command in (["get", cap], ["stat", cap]):
        with open("/dev/full", "wb") as full:
            process = start(*command, stdout=full, env=os.environ | {"PYTHONUNBUFFERED": ""})
        assert (process.communicate()[1], process.returncode) == (b"tenfold: No space left on device\n", 1)


def test_get_keeps_the_mode_of_out_and_writes_through_a_symlink(cli, cap, tmp_path):
    (real := tmp_path / "real").touch()
    real.chmod(0o640)
    (link := tmp_path / "link").symlink_to(real)
    cli("get", cap, link)
    assert (link.is_symlink(), real.stat().st_mode & 0o777, real.read_bytes() == DATA) == (True, 0o640, True)


def test_a_closed_pipe_ends_get_with_one_line(start, cap):
    process = start("get", cap)
    assert process.stdout.read(10) == DATA[:10]
    process.stdout.close()
    assert (process.stderr.read(), process.wait()) == (b"tenfold: the output was closed before all was written\n", 1)


@pytest.mark.parametrize("closed", [0, 1, 2])
def test_a_closed_standard_stream_fails_only_the_commands_that_need_it(start, grid, cap, closed):
    def run(*command):
        process = start(*command, stdin=subprocess.DEVNULL, preexec_fn=lambda: os.close(closed))
        return process.communicate()[1], process.returncode

    assert run("truncate", cap, 4) == (b"", 0)
    if closed < 2:
        assert run(*(["put", "-", cap], ["get", cap])[closed]) == (b"tenfold: Bad file descriptor\n", 1)
        said, code = run(*(["put", "/dev/stdin", cap], ["get", cap, "/dev/stdout"])[closed])
        assert code and said.count(b"\n") == 1
    assert grid.open(cap).read() == DATA[:4]


def test_dev_stdout_does_not_empty_the_log_behind_it(start, cap, tmp_path):
    (log := tmp_path / "log").write_bytes(b"earlier")
    with log.open("ab") as out:
        assert start("get", cap, "/dev/stdout", "--length", 4, stdout=out).wait() == 0
    assert log.read_bytes() == b"earlier" + DATA[:4]


def test_follow_prints_appends_until_interrupted(start, grid):
    file = grid.create(b"skip one\n")
    process = start("get", file.cap, "--follow", "--offset", 5)
    assert process.stdout.readline() == b"one\n"
    for line in (b"two\n", b"three\n"):
        file.append(line)
        assert process.stdout.readline() == line
    process.send_signal(signal.SIGINT)
    assert (process.stderr.read(), process.wait()) == (b"tenfold: interrupted\n", 130)


def test_follow_ends_when_nobody_reads_its_output(start, grid):
    process = start("get", grid.create(b"one\n").cap, "--follow")
    assert process.stdout.readline() == b"one\n"
    process.stdout.close()
    assert process.wait(60) == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_download_that_is_stopped_leaves_no_part_behind(make_grid, tmp_path, number):
    live = make_grid()
    cap = live.cli("put", "-", stdin=b"x").text
    live.pause(*range(10))
    (folder := tmp_path / "out").mkdir()
    with subprocess.Popen(["env", "--default-signal", *TENFOLD, "get", cap, folder / "x", "--home", live.home]) as get:
        wait_for(lambda: os.listdir(folder))
        get.send_signal(number)
    live.resume(*range(10))
    assert (get.returncode, os.listdir(folder)) == (128 + number, [])


@pytest.mark.parametrize("paste", [str, str.upper, lambda cap: f"'{cap[:20]}\n  {cap[20:]}'"])
def test_a_running_command_does_not_show_its_cap_to_other_users(start, grid, paste):
    cap = str(grid.create(b"one\n").cap)
    process = start("get", paste(cap), "--follow")
    assert process.stdout.readline() == b"one\n"
    shown = Path(f"/proc/{process.pid}/cmdline").read_text().lower()
    process.send_signal(signal.SIGINT)
    process.wait()
    assert "get" in shown
    assert cap[6:20] not in shown and cap[20:] not in shown


def test_an_interrupt_ends_a_command_that_waits_for_input(start, grid, cap):
    process = start("put", "-", cap, stdin=subprocess.PIPE)
    process.stdin.write(bytes(500_000))
    process.stdin.flush()
    process.send_signal(signal.SIGINT)
    assert (process.wait(60), process.stderr.read()) == (130, b"tenfold: interrupted\n")
    assert grid.open(cap).read() == DATA


def test_an_interrupt_ends_a_command_whose_output_has_stalled(start, cap):
    process = start("get", cap, stdout=subprocess.PIPE)
    assert process.stdout.read(1) == DATA[:1]
    process.send_signal(signal.SIGINT)
    assert (process.wait(60), process.stderr.read()) == (130, b"tenfold: interrupted\n")


def test_the_progress_bar_appears_only_on_a_terminal(shared_grid, cap, tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(progress, "DELAY_S", 0)
    command = ["get", cap, str(tmp_path / "out"), "--home", str(shared_grid.home)]
    assert (main(command), capfd.readouterr().err) == (0, "")
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 80))
    with open(screen, "rb", 0) as shown, open(terminal, "w") as stderr, contextlib.redirect_stderr(stderr):
        assert main(command) == 0
        print("end", file=stderr, flush=True)
        assert b"/3.00M" in shown.readline()


def test_exit_codes_when_servers_are_away(make_grid, tmp_path):
    live = make_grid()
    cap = live.cli("put", "-", stdin=b"kept").text
    (out := tmp_path / "out").write_bytes(b"precious")
    live.kill(*range(4))
    assert live.cli("append", cap, "-", stdin=b"x", code=3).stderr.count(b"\n") == 1
    live.kill(*range(4, 7))
    assert b"unavailable" in live.cli("get", cap, out, code=3).stderr
    assert out.read_bytes() == b"precious"
