"""Each wheel does a member's work against a real grid: Windows' under Wine, and ARM64's under QEMU.

`make test-wheels` builds them and runs this. It downloads much, so it is no part of `make test`.
"""

import base64
import json
import os
import re
import subprocess
import sys
import urllib.parse
import urllib.request

import pytest

import tenfold
from tests.live_grid import wait_for
from tests.wheels.devices import Arm, Linux, Windows

pytestmark = pytest.mark.timeout(600)
only_windows = pytest.mark.parametrize("device", [Windows], indirect=True)
AWKWARD = b"\r\n\n\x1a\0\xff" * 1000
"""What a stream in text mode would alter."""
INTERRUPTED_BY_INPUT = """
import os, signal, sys, threading
from tenfold.cli.main import main
import tenfold.cli.sync, tenfold.frontends.webdav.serve
threading.Thread(target=lambda: (os.read(0, 1), signal.raise_signal(signal.SIGINT))).start()
sys.exit(main())
"""
"""The command line, with Ctrl-C when its input ends. Wine passes no signal to a program without a console."""


@pytest.fixture(scope="module", params=[Linux, Arm, Windows])
def device(request, tmp_path_factory, shared_grid):
    made = request.param(tmp_path_factory.mktemp("device"))
    try:
        made.home = made.folder / "home"
        made.environment["TENFOLD_HOME"] = made.path(made.home)
        made.cli("join", "-", stdin=shared_grid.cli("recovery-code").stdout)
        yield made
    finally:
        made.close()


@pytest.fixture
def directory(shared_grid):
    with tenfold.connect_blocking(shared_grid.home) as grid:
        yield grid.path(grid.create(directory=True).cap)


CODE_EVERY_WAY = """
import hashlib, itertools
from tenfold.format import chunks
sealed = hashlib.shake_128().digest(chunks.SEALED_BYTES - chunks.LATCH_BYTES) + bytes(chunks.LATCH_BYTES)
shares = [(share, chunks.records(chunks.encode(sealed), share)) for share in range(10)]
assert all(chunks.decode(*three) == sealed for three in itertools.combinations(shares, 3))
print(hashlib.sha256(b"".join(records for _, records in shares)).hexdigest())
"""


@pytest.mark.parametrize("device", [Arm], indirect=True)
def test_its_vector_instructions_code_as_this_machines_do(device):
    here = subprocess.run([sys.executable, "-c", CODE_EVERY_WAY], check=True, capture_output=True)
    assert device.run(*device.python, "-c", CODE_EVERY_WAY).stdout == here.stdout


def test_the_main_job_through_the_command_line(device, shared_grid, tmp_path):
    content = bytearray(os.urandom(12 << 20))
    (tmp_path / "large").write_bytes(content)
    cap = device.cli("put", tmp_path / "large").stdout.decode().strip()
    device.cli("write", cap, "-", "--offset", 5_000_000, stdin=AWKWARD)
    content[5_000_000 : 5_000_000 + len(AWKWARD)] = AWKWARD
    device.cli("append", cap, "-", stdin=(piped := os.urandom(3 << 20)))
    assert shared_grid.cli("get", cap).stdout == device.cli("get", cap).stdout == content + piped
    device.cli("get", cap, tmp_path / "large")
    assert (tmp_path / "large").read_bytes() == content + piped
    assert json.loads(device.cli("check", cap, "--json").stdout)["shares"] >= 7


def test_a_tree_goes_up_and_comes_back(device, directory, tmp_path):
    (tmp_path / "tree/été 木").mkdir(parents=True)
    (tmp_path / "tree/été 木/a b").write_bytes(AWKWARD)
    device.cli("cp", "-r", tmp_path / "tree", f"{directory.cap()}/")
    assert (directory / "tree/été 木/a b").open().read() == AWKWARD
    assert (directory / "tree/été 木/a b").entry().mode & 0o022 == 0
    for _ in range(2):
        device.cli("cp", "-r", f"{directory.cap()}/tree", tmp_path / "back")
    assert (tmp_path / "back/été 木/a b").read_bytes() == AWKWARD
    assert device.cli("ls", f"{directory.cap()}/tree").stdout.decode().strip().rstrip("/") == "été 木"


def test_what_was_removed_comes_back_from_the_trash(device, directory):
    (directory / "été").mkdir(), (directory / "été/f").create(AWKWARD)
    device.cli("rm", "-r", f"{directory.cap()}/été")
    assert not list(directory.entries())
    assert "été/" in device.cli("trash", "list", directory.cap()).stdout.decode()
    device.cli("trash", "restore", f"{directory.cap()}/été")
    assert (directory / "été/f").open().read() == AWKWARD


def test_an_edit_that_is_repeated_is_applied_once(device, directory):
    (directory / "f").create(b"")
    for name in "till:1", "till:1", "till:2":
        device.cli("append", f"{directory.cap()}/f", "-", "--once", name, stdin=name.encode())
    assert (directory / "f").open().read() == b"till:1till:2"


def test_the_python_api_and_fsspec(device, directory):
    code = """if True:
        import asyncio, sys, fsspec, tenfold

        async def main():
            async with tenfold.connect() as grid:
                file = await grid.create(b"one")
                await asyncio.gather(*(file.append(b"+") for _ in range(10)))
                return str(file.cap)

        cap = asyncio.run(main())
        with tenfold.connect_blocking() as grid:
            content = grid.open(cap).read()
        with fsspec.open(f"tenfold://{sys.argv[1]}/made", "wb") as file:
            file.write(content * 300_000)
        print(len(fsspec.filesystem("tenfold").cat_file(f"{sys.argv[1]}/made")))
    """
    assert device.script(code, directory.cap()) == str(13 * 300_000)
    assert (directory / "made").open().read() == b"one++++++++++" * 300_000


def test_webdav(device, directory, unused_tcp_port):
    command = ["webdav", directory.cap(), "--listen", f"127.0.0.1:{unused_tcp_port}"]
    with device.start(*device.python, "-c", INTERRUPTED_BY_INPUT, *command) as server:
        try:
            url = re.match(r"Serving (\S+)", greeting := server.stdout.readline().decode())
            assert url, greeting + server.stdout.read().decode()
            secret = base64.b64encode(b"me:" + (device.home / "webdav-password").read_bytes().strip()).decode()
            for method, body, answer in ("PUT", AWKWARD, None), ("GET", None, AWKWARD):
                request = urllib.request.Request(
                    url[1] + "f", body, {"Authorization": f"Basic {secret}"}, method=method
                )
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                    assert answer in (None, response.read())
        finally:
            output = server.communicate(timeout=120)[0]
        assert (server.returncode, output) == (0, b"")
    assert (directory / "f").open().read() == AWKWARD


FOLLOW_SHORTCUT = """
import pythoncom, subprocess, sys
from win32com.shell import shell
link = pythoncom.CoCreateInstance(shell.CLSID_ShellLink, None, pythoncom.CLSCTX_INPROC_SERVER, shell.IID_IShellLink)
link.QueryInterface(pythoncom.IID_IPersistFile).Load(sys.argv[1])
quiet = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
subprocess.Popen(f'"{link.GetPath(0)[0]}" {link.GetArguments()}', creationflags=subprocess.DETACHED_PROCESS, **quiet)
"""
"""Wine's `os.startfile` takes a shortcut for a program."""


def test_the_app_syncs_and_starts_at_login(device, shared_grid, tmp_path):
    """The device's HOME, and on Windows its Wine prefix, are the test's own."""

    def address():
        return file.read_text() if (file := device.home / "app.address").exists() else ""

    def ask(page, body=None):
        request = urllib.request.Request(address() + page, body, {"Origin": address().rsplit("/", 2)[0]})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read()

    def syncs(name):
        (tmp_path / name).write_bytes(AWKWARD)
        wait_for(lambda: name.encode() in ask(f"files?at={alias}:"), 120, 0.5)
        wait_for(lambda: b"All is saved" in ask(""), 120, 0.5)
        return ask(f"download?at={alias}:{name}") == AWKWARD

    shared_grid.cli("alias", "create", alias := type(device).__name__)
    with device.start(*device.tenfold, "app", "--no-browser") as app:
        assert (greeting := app.stdout.readline()).startswith(b"Open "), greeting + app.stdout.read()
        try:
            assert ask("static/app.js") and ask("static/app.css")
            ask(f"add-folder?at={alias}:", urllib.parse.urlencode({"top": device.path(tmp_path)}).encode())
            assert syncs("first.txt")
            assert b'aria-checked="true"' in ask("login", b"on=1")
        finally:
            ask("quit", b"")
        output = re.sub(rb"wine: .*volume label.*\n", b"", app.communicate(timeout=120)[0])  # As it makes a shortcut.
        assert (app.returncode, output) == (0, b"")
    if isinstance(device, Windows):
        before, [shortcut] = address(), (device.folder / "wine/drive_c/users").glob("*/AppData/**/Start[Uu]p/*.lnk")
        with device.start(*device.python, "-c", FOLLOW_SHORTCUT, shortcut):  # The app holds its output open.
            wait_for(lambda: address() != before, 120)
            try:
                assert syncs("second.txt")
            finally:
                ask("quit", b"")


def test_a_synced_folder(device, directory, tmp_path):
    def on_grid():
        return {entry.name: (directory / entry.name).open().read() for entry in directory.entries()}

    (top := tmp_path / "été").mkdir()
    for name in "edited", "removed", "renamed", "both":
        (top / name).write_bytes(AWKWARD)
    command = ["sync", directory.cap(), device.path(top)]
    device.cli(*command, "--once")
    (directory / "edited").put(b"new"), (directory / "both").put(b"theirs"), (top / "both").write_bytes(b"mine")
    (directory / "removed").remove(), (directory / "renamed").rename(directory / "Renamed")
    device.cli(*command, "--once")
    assert {path.name: path.read_bytes() for path in top.iterdir() if path.is_file()} == on_grid()
    assert sorted(on_grid().values()) == [AWKWARD, b"mine", b"new", b"theirs"]
    with device.start(*device.python, "-c", INTERRUPTED_BY_INPUT, *command) as running:
        try:
            assert running.stdout.readline().startswith(b"Syncing")
            for content in b"one", b"two":
                (top / "edited").write_bytes(content)
                wait_for(lambda: on_grid()["edited"] == content)  # noqa: B023
            wait_for(lambda: b"files, all synced (running)" in device.cli("sync", "--status", device.path(top)).stdout)
        finally:
            output = running.communicate(timeout=120)[0]
        assert (running.returncode, output) == (0, b"")


def test_a_synced_folder_leaves_out_what_it_is_told_to(device, directory, tmp_path):
    (tmp_path / ".tenfoldignore").write_bytes(b"\xef\xbb\xbf*.log\r\n/a/built/\r\n")  # As Notepad may save it.
    (tmp_path / "a/built").mkdir(parents=True)
    for name in "a/kept", "a/mine.log", "a/built/out":
        (tmp_path / name).write_bytes(AWKWARD)
    (directory / "theirs.log").create(AWKWARD)
    device.cli("sync", directory.cap(), tmp_path, "--once")
    assert [entry.name for entry in (directory / "a").entries()] == ["kept"]
    assert (directory / ".tenfoldignore").open().read() and not (tmp_path / "theirs.log").exists()
    assert b"a/built" in device.cli("sync", "--status", tmp_path).stdout


def test_the_keys_are_private_and_the_other_commands_run(device, tmp_path):
    others = 0o007 if isinstance(device, Windows) else 0o077  # Wine keeps a user's rules in the group's bits too.
    assert [path for path in (device.home, device.home / "keys.json") if path.stat().st_mode & others] == []
    findings = device.cli("doctor").stdout
    assert b"the keys are private" in findings
    assert b"UDP" not in findings  # Every other test would pass over TCP alone.
    device.cli("status")
    (tmp_path / "table.csv").write_text(
        "name,address,disk,zone\n" + "".join(f"s{n},127.0.0.1:{n + 1},1 TB,z{n}\n" for n in range(10))
    )
    device.cli("coop", "found", tmp_path / "table.csv", "--dir", tmp_path / "coop")
    device.cli("coop", "invite", "someone", "--quota", "1 GB", "--dir", tmp_path / "coop")


@only_windows
@pytest.mark.parametrize("command", ["server", "grid", "mount"])
def test_what_needs_linux_says_so(device, command):
    assert b"needs Linux" in device.cli(command, code=1).stderr


@only_windows
def test_names_that_windows_would_misread_are_not_written(device, directory, tmp_path):
    unsafe = ["..\\escaped", "c:elsewhere", "safe:stream", "NUL", "com1.txt", "safe.", "safe "]
    for name in ["safe", "twin", "TWIN", *unsafe]:
        (directory / name).create(name.encode())
    error = device.cli("cp", "-r", directory.cap(), tmp_path / "out", code=2).stderr
    assert b"all was copied but 8" in error
    assert {path.name: path.read_text() for path in tmp_path.rglob("*") if path.is_file()} == {
        "safe": "safe",
        "TWIN": "TWIN",
    }
    code = """if True:
        import sys, fsspec, tenfold
        for name in sys.argv[3:]:
            sources = [f"{sys.argv[1]}/{each}" for each in ("safe", "twin", name)]
            try:
                fsspec.filesystem("tenfold").get(sources, sys.argv[2] + "/")
            except tenfold.TenfoldError:
                continue
            print(name)
    """
    assert not device.script(code, directory.cap(), tmp_path / "fsspec", "TWIN", *unsafe)
    assert not (tmp_path / "fsspec").exists()


@only_windows
def test_datagrams_still_arrive_after_a_failed_read(device):
    """Windows reports a closed port as an error of the socket's next read. Wine does not, so this raises one."""
    code = """if True:
        import asyncio, socket
        from tenfold.base import interrupts
        from tenfold.net import udp

        async def main():
            proactor, failed, arrivals = asyncio.get_running_loop()._proactor, asyncio.Event(), asyncio.Queue()

            def failing_once(read):
                def call(sock, *arguments):
                    if sock.type == socket.SOCK_DGRAM and not failed.is_set():
                        failed.set()
                        raise ConnectionResetError
                    return read(sock, *arguments)
                return call

            proactor.recv, proactor.recvfrom = failing_once(proactor.recv), failing_once(proactor.recvfrom)
            caller = udp.Socket(socket.AF_INET, arrivals.put_nowait, print)
            await failed.wait()
            with socket.socket(type=socket.SOCK_DGRAM) as server:
                server.bind(("127.0.0.1", 0))
                caller.sender(server.getsockname())(b"echo")
                server.settimeout(20)
                server.sendto(*server.recvfrom(100))
                print((await asyncio.wait_for(arrivals.get(), 20))[0][0].decode())
            caller.close()

        interrupts.run(main())
    """
    assert device.script(code) == "echo"
