"""`tenfold webdav`, with rclone, litmus and plain HTTP."""

import base64
import contextlib
import http.client
import os
import random
import re
import select
import signal
import socket
import ssl
import subprocess
import unicodedata
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from pathlib import Path
from urllib.parse import quote, unquote
from xml.etree import ElementTree

import fsspec
import pytest

from tenfold.client.directory.table import Table
from tenfold.errors import NotFoundError
from tenfold.frontends.webdav.listener import Listener
from tenfold.frontends.webdav.serve import read_password
from tests.live_grid import wait_for
from tests.mount.counted import COUNTED
from tests.mount.mounting import at_once, sh, traffic

NAMES = ["a b", "été", "a?b", "a;b", "a#b", "100%25", "<img src=x onerror=alert(1)>&'\"", "line\nbreak", "bell\a"]
RCLONES_QUESTION = (
    b'<propfind xmlns="DAV:"><prop><getlastmodified/><checksums xmlns="http://owncloud.org/ns"/></prop></propfind>'
)


class Dav:
    def __init__(self, home, place, port, *options):
        self.port = port
        command = [*COUNTED, "webdav", str(place), "--listen", f"127.0.0.1:{port}", "--home", home, *options]
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.greeting = self.process.stdout.readline()
        self.url, password_file = re.fullmatch(r"Serving (\S+) .* in (.*)\. Ctrl-C stops.\n", self.greeting).groups()
        with open(password_file, encoding="utf-8-sig") as file:
            self.password = file.read().strip()
        self.connect = lambda: http.client.HTTPConnection("127.0.0.1", port)

    def begin(self, method, path, body=None, password=None, **headers):
        secret = base64.b64encode(f"anyone:{self.password if password is None else password}".encode()).decode()
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        connection = self.connect()
        connection.request(method, "/" + quote(path), body, {"Authorization": f"Basic {secret}"} | headers)
        return connection

    def __call__(self, *arguments, **options):
        return finish(self.begin(*arguments, **options))

    def names(self, path="", depth="1"):
        listing = ElementTree.fromstring(self("PROPFIND", path, Depth=depth).body)
        return sorted(unquote(href.text) for href in listing.iterfind("{DAV:}response/{DAV:}href"))

    def close(self):
        self.process.terminate()
        output = self.greeting + self.process.communicate()[0]
        assert self.process.returncode == 0, output
        assert not any(text in output for text in (self.password, "tf1d", "Traceback")), output


def finish(connection):
    with contextlib.closing(connection):
        response = connection.getresponse()
        response.body = response.read()
        return response


@pytest.fixture
def start_dav(unused_tcp_port_factory):
    with contextlib.ExitStack() as stack:
        yield lambda home, place, *options: stack.enter_context(
            contextlib.closing(Dav(home, place, unused_tcp_port_factory(), *options))
        )


@pytest.fixture
def dav(start_dav, shared_grid, root):
    return start_dav(shared_grid.home, root.cap())


def test_a_new_password_is_never_taken_for_an_option(tmp_path):
    passwords = {read_password(tmp_path / str(number), make=True) for number in range(100)}
    assert len(passwords) == 100 and all(map(str.isalnum, passwords))


def test_an_answer_that_nobody_waited_for_is_not_sent_again_when_its_connection_is_freed():
    listener, (near, far) = Listener(("127.0.0.1", 0), None, None), socket.socketpair()
    connection = listener.ConnectionClass(listener, near)
    far.close()
    with pytest.raises(BrokenPipeError):
        connection.wfile.write(b"an answer")
    connection.close()
    connection.wfile.close()  # As its finalizer does. From Python 3.13 on, an error there prints a traceback.
    assert connection.wfile.closed


def test_litmus(dav, tmp_path):
    output = sh(f"litmus -k {dav.url} anyone '{dav.password}'", tmp_path, code=None)
    summaries = re.findall(r"summary for `(\w+)': of \d+ tests run: \d+ passed, (\d+) failed", output)
    assert summaries == [(suite, "0") for suite in ("basic", "copymove", "props", "locks", "http")], output


def test_rclone(dav, root, tmp_path):
    (tmp_path / "source/sub/empty").mkdir(parents=True)
    for number, name in enumerate(NAMES[:7]):
        (tmp_path / "source/sub" / name).write_bytes(random.Random(number).randbytes(number**8))
    os.utime(tmp_path / "source/sub/a b", (0, 1_000_000))
    sh(
        f"""export RCLONE_CONFIG=$PWD/none RCLONE_WEBDAV_URL={dav.url} RCLONE_WEBDAV_VENDOR=owncloud
        export RCLONE_WEBDAV_USER=me RCLONE_RETRIES=1
        export RCLONE_WEBDAV_PASS=$(echo '{dav.password}' | rclone obscure -)
        rclone sync --create-empty-src-dirs source :webdav:first
        rclone move :webdav:first :webdav:second; rclone copy --create-empty-src-dirs :webdav:second :webdav:third
        rclone purge :webdav:second; rclone copy --create-empty-src-dirs :webdav:third back; diff -r source back
        echo streamed | rclone rcat :webdav:piped""",
        tmp_path,
    )
    assert [entry.name for entry in root.entries()] == ["piped", "third"]
    assert (root / "piped").open().read() == b"streamed\n"
    assert (root / "third/sub/a b").info().mtime_ns == 10**15


def test_rclone_is_refused_if_it_would_compare_only_sizes(dav, root, tmp_path):
    (root / "file").create(b"old")
    (tmp_path / "file").write_bytes(b"new")
    script = f"""export RCLONE_CONFIG=$PWD/none RCLONE_WEBDAV_URL={dav.url} RCLONE_WEBDAV_USER=me RCLONE_RETRIES=1
        RCLONE_WEBDAV_PASS=$(echo '{dav.password}' | rclone obscure -) rclone copy file :webdav:"""
    assert "vendor to owncloud" in sh(script, tmp_path, code=1)


def test_the_guides_settings_for_rclone(start_dav, make_grid, tmp_path):
    """With them, an edit that keeps the size is copied, and the member's usage is shown."""
    servers = make_grid()
    servers.cli("alias", "create", "home")
    dav = start_dav(servers.home, "home:")
    (script,) = re.findall("```sh\n(.*?)```", (Path(__file__).parents[2] / "docs/webdav.md").read_text(), re.DOTALL)
    script = script.replace("http://127.0.0.1:7381/", dav.url).replace("~/.tenfold", str(servers.home))
    said = sh(
        f"""export RCLONE_CONFIG=$PWD/config; mkdir notes; head -c 3000000 /dev/urandom > notes/big
        echo one > notes/a; touch -d 2020-01-01 notes/a; {script}
        echo two > notes/a; rclone sync notes tenfold:notes""",
        tmp_path,
    )
    assert servers.cli("get", "home:notes/a").text == "two"
    assert re.search(r"Used: +2\.\d+ MiB", said) and "Free:" in said, said
    assert 3_000_000 < fsspec.filesystem("tenfold", home=str(servers.home)).usage().used_bytes < 3_200_000


def test_nothing_is_served_without_the_password(dav, root, shared_grid):
    (root / "file").create(b"private")
    assert (shared_grid.home / "webdav-password").stat().st_mode & 0o077 == 0
    for method in ("GET", "PUT", "DELETE", "PROPFIND", "MKCOL"):
        assert dav(method, "file", password="wrong").status == dav(method, "file", password="").status == 401
        assert dav(method, "file", Authorization="").status == 401
    assert (root / "file").open().read() == b"private"


def test_a_password_of_ones_own_and_a_certificate(start_dav, shared_grid, root, tmp_path):
    (tmp_path / "password").write_bytes("\ufeff  mön: secret \r\n\r\n".encode())
    subject = "-subj /CN=local -addext subjectAltName=IP:127.0.0.1"
    sh(f"openssl req -x509 -newkey ed25519 -nodes {subject} -keyout key -out crt; cat crt key > both", tmp_path)
    dav = start_dav(
        shared_grid.home, root.cap(), "--password-file", tmp_path / "password", "--certificate", tmp_path / "both"
    )
    context = ssl.create_default_context(cafile=tmp_path / "crt")
    dav.connect = lambda: http.client.HTTPSConnection("127.0.0.1", dav.port, context=context)
    with contextlib.ExitStack() as silent:
        for _ in range(40):  # More than the server has threads.
            silent.enter_context(socket.create_connection(("127.0.0.1", dav.port)))
        stalled = silent.enter_context(socket.create_connection(("127.0.0.1", dav.port)))
        stalled.send(b"\x16\x03")
        assert dav("PUT", "file", b"x", password="mön: secret").status == 201
        assert not select.select([stalled], [], [], 0)[0]  # It has not timed out, so nothing waited for that.
    with contextlib.suppress(OSError, http.client.HTTPException):
        dav.connect = lambda: http.client.HTTPConnection("127.0.0.1", dav.port)
        assert dav("GET", "file").status >= 400


def test_wrong_arguments_get_one_line(fails, dav, grid, root, tmp_path):
    (tmp_path / "empty").write_text("\n")
    assert "unencrypted" in fails(2, "webdav", root.cap(), "--listen", "0.0.0.0:7381")
    assert "in use" in fails(1, "webdav", root.cap(), "--listen", f"127.0.0.1:{dav.port}")
    assert "must hold the password" in fails(2, "webdav", root.cap(), "--password-file", tmp_path / "empty")
    assert "must hold a certificate" in fails(2, "webdav", root.cap(), "--certificate", tmp_path / "empty")
    assert "hunter2" not in fails(2, "webdav", root.cap(), "--password", "hunter2")
    assert "only a directory" in fails(2, "webdav", grid.create().cap)


def test_names_stay_text(dav, root):
    dav("PUT", "a", b"bystander")
    for name in NAMES:
        assert dav("PUT", "new", name.encode()).status == 201
        assert dav("MOVE", "new", Destination=dav.url + quote(name)).status == 201
        assert dav("GET", unicodedata.normalize("NFD", name)).body == name.encode()
    assert dav.names() == sorted(f"/{name}" for name in ["", "a", *NAMES])
    assert (root / "a").open().read() == b"bystander"
    assert b"&lt;img src=x" in (page := dav("GET", "").body) and b"<img src=x" not in page
    assert b"<img src=x" not in dav("GET", "missing/" + NAMES[6]).body
    assert dav("GET", "a").headers["Content-Security-Policy"] == "sandbox"
    assert dav("PUT", "x" * 256, b"").status == dav("GET", "a\0b").status == 400


@pytest.mark.parametrize("name", ["old", "new"])
@pytest.mark.parametrize("framing", [{"Content_Length": "5000"}, {"Transfer_Encoding": "chunked"}])
def test_a_broken_off_upload_changes_nothing(dav, root, name, framing):
    stored = (root / "old").create(b"good")
    connection = dav.begin("PUT", name, **framing)
    connection.send(b"4\r\npart\r\n")
    connection.sock.shutdown(socket.SHUT_WR)
    assert finish(connection).status >= 400
    assert [entry.name for entry in root.entries()] == ["old"]
    assert stored.read() == b"good"
    # rclone deletes once after a failed upload. A member who means it asks again.
    assert [dav("DELETE", name).status for _ in range(2)] == [409, 204 if name == "old" else 404]


def test_a_delete_that_rclone_has_given_up_on_does_not_use_up_the_refusal(dav, root):
    stored, rclone = (root / "old").create(b"good"), {"User_Agent": "rclone/v1"}
    assert dav("PUT", "old", b"x", X_OC_Mtime="soon").status == 400
    dav.process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(dav.process.pid, os.WUNTRACED)
        (connection := dav.begin("DELETE", "old", **rclone)).sock.shutdown(socket.SHUT_WR)
    finally:
        dav.process.send_signal(signal.SIGCONT)
    assert [finish(connection).status, dav("DELETE", "old", **rclone).status] == [409, 409]
    assert (root / "old").cap() == stored.cap


def test_the_first_delete_during_an_upload_is_refused(dav, root):
    """After a pause of the server, rclone's clean-up can come before the end of what it had sent."""
    stored = (root / "old").create(b"good")
    connection = dav.begin("PUT", "old", Content_Length=str(128 << 20))
    connection.send(bytes(64 << 20))  # More than the sockets hold, so it is being read.
    status = dav("DELETE", "old").status
    connection.sock.shutdown(socket.SHUT_WR)
    assert (status, finish(connection).status) == (409, 400)
    assert (root / "old").cap() == stored.cap


@pytest.mark.parametrize(
    ("body", "headers", "status"),
    [
        (b"new", {"X_OC_Mtime": "1500000000000"}, 400),
        (b"new", {"X_OC_Mtime": "soon"}, 400),
        (b"", {"X_Expected_Entity_Length": "500"}, 400),
        (b"3\r\nnew\r\n0\r\n\r\n", {"Transfer_Encoding": "chunked", "X_Expected_Entity_Length": "500"}, 400),
        (b"", {"Content_Length": "-1"}, 400),
        (b"new", {"Content_Range": "bytes 0-2/4"}, 400),
        (None, {}, 411),
    ],
)
def test_a_wrong_request_changes_nothing(dav, root, body, headers, status):
    stored = (root / "old").create(b"good")
    for name in ("old", "new"):
        if body is None:  # http.client would add a length.
            connection = dav.connect()
            connection.putrequest("PUT", f"/{name}")
            connection.putheader("Authorization", f"Basic {base64.b64encode(f'me:{dav.password}'.encode()).decode()}")
            connection.endheaders()
        else:
            connection = dav.begin("PUT", name, body, **headers)
        connection.sock.shutdown(socket.SHUT_WR)
        assert finish(connection).status == status
    assert dav("MKCOL", "folder", X_OC_Mtime="1500000000000").status == 400
    assert ([entry.name for entry in root.entries()], stored.read()) == (["old"], b"good")


def set_property(dav, path, name, value, space="urn:schemas-microsoft-com:"):
    body = f'<propertyupdate xmlns="DAV:"><set><prop><{name} xmlns="{space}">{value}</{name}></prop></set>'
    return dav("PROPPATCH", path, f"{body}</propertyupdate>".encode()).body


def test_times_are_kept(dav, root):
    for seconds in ("-86400", "1500000000.25"):  # The first makes the file, and the second replaces it.
        assert dav("PUT", "file", seconds.encode(), X_OC_Mtime=seconds).headers["X-OC-Mtime"] == "accepted"
        assert (root / "file").info().mtime_ns == int(float(seconds) * 100) * 10**7
        assert dav("GET", "file").headers["Last-Modified"] == formatdate(float(seconds), usegmt=True)
    assert b"200 OK" in set_property(dav, "file", "Win32LastModifiedTime", "Thu, 01 Jan 1970 00:01:00 GMT")
    assert b"400 Bad" in set_property(dav, "file", "Win32LastModifiedTime", "yesterday")
    assert (root / "file").info().mtime_ns == 60 * 10**9


def test_properties_follow_their_file_and_end_with_it(dav):
    dav("MKCOL", "a"), dav("PUT", "a/file", b"x")
    set_property(dav, "a/file", "colour", "crimson", "urn:example")
    dav("MOVE", "a", Destination=dav.url + "b")
    assert b"crimson" in dav("PROPFIND", "b/file", Depth="0").body
    dav("DELETE", "b")
    for name in "ab":
        dav("MKCOL", name), dav("PUT", f"{name}/file", b"x")
    assert b"crimson" not in dav("PROPFIND", "").body


def test_properties_outlast_the_server_and_are_not_kept_in_the_clear(dav, start_dav, shared_grid, root):
    dav("PUT", "file", b"x")
    set_property(dav, "file", "colour", "crimson", "urn:example")
    assert b"crimson" in start_dav(shared_grid.home, root.cap())("PROPFIND", "file", Depth="0").body
    assert not any(b"crimson" in path.read_bytes() for path in (shared_grid.home / "webdav-properties").iterdir())


def test_the_holder_of_a_lock_does_not_overwrite_another_devices_save(dav, root):
    stored = (root / "doc").create(b"old")
    wish = b'<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>'
    held = {"If": f"(<{dav('LOCK', 'doc', wish).headers['Lock-Token'].strip('<>')}>)"}
    assert [dav("PUT", "doc", text, **held).status for text in (b"one", b"two")] == [204, 204]
    stored.replace(b"theirs")
    assert dav("LOCK", "doc", **held).status == 200
    assert dav("PUT", "doc", b"three", **held).status == 412
    assert dav("GET", "doc").body == b"theirs"
    assert (dav("PUT", "doc", b"merged", **held).status, stored.read()) == (204, b"merged")


@pytest.mark.parametrize(
    "steps",
    [
        ["PUT doc"],
        ["PUT tmp", "MOVE tmp doc"],
        ["MKCOL work", "PUT work/tmp", "MOVE work/tmp doc", "DELETE work"],
        ["PUT tmp", "MOVE doc old", "MOVE tmp doc", "DELETE old"],
        ["MOVE doc old", "PUT doc", "DELETE old"],
        ["PUT tmp", "COPY tmp doc", "DELETE tmp"],
    ],
)
def test_a_file_keeps_its_cap_however_it_is_saved(dav, root, steps):
    shared = (root / "doc").create(b"old")
    for method, path, *target in map(str.split, steps):
        extra = {"body": b"new", "X_OC_Mtime": "7"} if method == "PUT" else {"Destination": dav.url + "".join(target)}
        assert dav(method, path, **extra).status in (201, 204)
    assert (shared.read(), (root / "doc").info().mtime_ns) == (b"new", 7 * 10**9)
    assert ([entry.name for entry in root.entries()], (root / "doc").cap()) == (["doc"], shared.cap)


def test_a_cap_ends_with_a_delete_and_does_not_open_the_next_file_of_that_name(dav, root):
    shared = (root / "doc").create(b"old")
    assert [dav("DELETE", "doc").status, dav("PUT", "doc", b"private").status] == [204, 201]
    assert shared.read() == b"old"
    root.empty_trash()
    with pytest.raises(NotFoundError):
        shared.read()


@pytest.mark.parametrize("steps", [["PUT tmp", "MOVE tmp doc"], ["MOVE doc old", "PUT doc", "DELETE old"]])
def test_a_file_in_a_linked_directory_can_be_saved_but_still_not_deleted(dav, grid, root, steps):
    theirs = grid.path(grid.create(directory=True).cap)
    (theirs / "doc").create(b"old")
    (root / "shared").link(theirs)
    for method, path, *target in map(str.split, steps):
        extra = {"body": b"new"} if method == "PUT" else {"Destination": f"{dav.url}shared/{''.join(target)}"}
        assert dav(method, f"shared/{path}", **extra).status in (201, 204)
    assert (dav("DELETE", "shared/doc").status, (theirs / "doc").open().read()) == (403, b"new")
    dav("MOVE", "shared/doc", Destination=f"{dav.url}shared/renamed")
    assert dav("DELETE", "shared/renamed").status == 403


def test_a_file_that_was_moved_aside_is_deleted_if_another_device_took_its_name(dav, root):
    old = (root / "doc").create(b"old")
    dav("MOVE", "doc", Destination=dav.url + "aside")
    theirs = (root / "doc").create(b"theirs")
    assert dav("DELETE", "aside").status == 204
    assert (root / "doc").cap() == theirs.cap and old.read() == b"old"
    root.empty_trash()
    with pytest.raises(NotFoundError):
        old.read()


def test_copying_a_folder(dav, root):
    for path in ("from/sub/a", "from/b", "to/b", "to/extra"):
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).create(path.encode())
    kept = (root / "to/b").open()
    assert dav("COPY", "from", Destination=dav.url + "bare", Depth="0").status == 201
    assert dav("COPY", "from", Destination=dav.url + "to").status == 204
    assert dav.names("bare") == ["/bare/"]
    assert dav.names("to", "infinity") == ["/to/", "/to/b", "/to/sub/", "/to/sub/a"]
    assert kept.read() == b"from/b"
    (root / "to/b").remove(), (root / "to/b").link(root / "to/sub/a")
    assert dav("COPY", "from", Destination=dav.url + "to").status == 204
    assert [dav("GET", f"to/{name}").body for name in ("b", "sub/a")] == [b"from/b", b"from/sub/a"]


@pytest.mark.parametrize("name", ["", "named"])
def test_nothing_is_deleted_through_a_linked_directory(dav, grid, root, name):
    (theirs := grid.path(grid.create(directory=True).cap) / name).mkdir(exist_ok=True)
    (theirs / "file").create(b"theirs")
    (root / "mine").mkdir(), (root / "empty").mkdir()
    (root / "mine/shared").link(theirs)
    assert dav("DELETE", "mine/shared/file").status == 403
    assert [dav("PUT", "mine/shared/tmp", b"x").status, dav("DELETE", "mine/shared/tmp").status] == [201, 204]
    assert dav("COPY", "empty", Destination=dav.url + "mine").status == 204
    (root / "mine/shared").link(theirs)
    assert dav("DELETE", "mine").status == 204
    assert (theirs / "file").open().read() == b"theirs"


def test_a_remembered_directory_is_not_used_once_another_has_its_name(dav, root):
    (root / "a/b").mkdir(parents=True)
    assert dav("PUT", "a/b/file", b"first").status == 201
    (root / "a").rename(root / "moved")
    assert dav("GET", "a/b/file").status == 404
    (root / "a/b").mkdir(parents=True)
    (root / "a/b/file").create(b"second")
    assert dav("GET", "a/b/file").body == b"second"


@pytest.mark.parametrize("name", ["file", "new"])
def test_an_upload_whose_client_gave_up_is_saved_once(start_dav, make_grid, name):
    """As rclone does it: hang up, delete what it takes for a partial file, and send it again."""
    servers, data = make_grid(), random.Random(0).randbytes(3_000_000)
    top, linked = (servers.cli("mkdir").text for _ in range(2))
    servers.cli("put", "-", f"{linked}/file", stdin=b"old")
    servers.cli("ln", linked, f"{top}/link")  # So that a DELETE which comes too early is refused too, with 403.
    dav = start_dav(servers.home, top)
    assert dav("DELETE", "link/file").status == 403
    servers.pause(0, 1, 2, 3)
    with traffic(dav.process.pid) as moved, ThreadPoolExecutor() as pool:
        dav.begin("PUT", f"link/{name}", data).close()
        # An upload that is still being read gives 409 too, and the second could then overtake it.
        wait_for(lambda: (answer := dav("DELETE", f"link/{name}")).status == 409 and b"is being saved" in answer.body)
        again = pool.submit(dav, "PUT", f"link/{name}", data)
        servers.resume(0, 1, 2, 3)
        assert again.result().status == 204
    assert moved.sent < 1.5 * len(data) * 10 / 3
    assert servers.cli("get", f"{linked}/{name}").stdout == data


def test_stopping_waits_for_no_save(start_dav, make_grid):
    servers = make_grid()
    servers.cli("alias", "create", "home")
    dav = start_dav(servers.home, "home:")
    dav("PUT", "file", b"old")
    with contextlib.closing(dav.begin("PUT", "file", Content_Length="100")) as stalled:
        stalled.send(b"part")
        servers.pause(0, 1, 2, 3)
        with contextlib.closing(dav.begin("PUT", "other", bytes(40_000_000))):
            dav.process.terminate()
            assert dav.process.wait() == 0
    servers.resume(0, 1, 2, 3)
    assert (servers.cli("ls", "home:").text, servers.cli("get", "home:file").text) == ("file", "old")


def test_a_whole_file_upload_sends_on_only_what_changed(dav, root):
    data = bytearray(random.Random(0).randbytes(20_000_000))
    stored = (root / "file").create(data)
    data[9_000_000:9_004_096] = bytes(4096)
    assert dav("HEAD", "file").status == 200
    with traffic(dav.process.pid) as moved:
        assert dav("PUT", "file", data).status == 204
    assert 4096 * 7 / 3 < moved.sent < 128 * 1024
    assert stored.read() == data


def test_a_series_of_new_files_leaves_every_file_and_no_hidden_row(dav, grid, root):
    names = [f"file-{number:02}" for number in range(40)]
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(lambda name: dav("PUT", name, name.encode()).status, names)) == {201}
    table = Table(grid.twin, root.cap())
    wait_for(lambda: not grid.thread.run(table.listing).hidden)
    assert [(root / entry.name).open().read().decode() for entry in root.entries()] == names


def test_racing_requests_for_one_folder_are_told_that_it_exists(dav):
    assert sorted(at_once(lambda _: dav("MKCOL", "folder").status, *range(4))) == [201, 405, 405, 405]


def test_ranges(dav, root):
    (root / "file").create(data := random.Random(0).randbytes(3_000_000))
    for wanted, part in {
        "5-9": data[5:10],
        "1000-": data[1000:],
        "-7": data[-7:],
        "2999999-4000000": data[-1:],
    }.items():
        response = dav("GET", "file", Range=f"bytes={wanted}")
        assert (response.status, response.body) == (206, part)
    assert dav("GET", "file", Range="bytes=3000000-").status == 416
    assert dav("GET", "file", Range="bytes=5-9", If_Range='"other"').body == data


def test_conditions_hold_until_the_moment_of_saving(dav, root):
    tag = dav("PUT", "file", b"one", If_None_Match="*").headers["ETag"]
    assert tag == dav("GET", "file").headers["ETag"] == f'"{(root / "file").open().stat().version}"'
    assert dav("GET", "file", If_None_Match=tag).status == 304
    assert dav("PUT", "file", b"x", If_None_Match="*").status == dav("PUT", "absent", b"x", If_Match=tag).status == 412
    newer = dav("PUT", "file", b"two", If_Match=tag).headers["ETag"]
    assert dav("PUT", "file", b"x", If_Match=tag).status == 412
    for name, condition in {"file": {"If_Match": newer}, "late": {"If_None_Match": "*"}}.items():
        slow = dav.begin("PUT", name, Content_Length=str(40_000_001), **condition)
        slow.send(bytes(40_000_000))  # More than the sockets hold, so the server is past its first check.
        (root / name).put(b"another device's")
        slow.send(b"x")
        assert finish(slow).status == 412
        assert (root / name).open().read() == b"another device's"


def test_a_move_or_copy_never_destroys_its_own_source(dav, root):
    (root / "été/sub").mkdir(parents=True)
    stored = (root / "été/sub/file").create(b"kept")
    for method in ("MOVE", "COPY"):
        for source, target in [
            ("été/sub", "été"),
            ("été/sub/file", "été"),
            ("été", unicodedata.normalize("NFD", "été")),
        ]:
            assert dav(method, source, Destination=dav.url + quote(target)).status == 403
        assert dav(method, "été", Destination=dav.url).status == 403
    assert dav("DELETE", "").status == 403
    assert stored.read() == (root / "été/sub/file").open().read() == b"kept"


def test_symlinks_loops_and_dead_names_do_not_spoil_a_listing(dav, root):
    (root / "symlink").symlink("x")
    (root / "loop").link(root)
    (root / "dead").create().delete()
    assert dav.names(depth="infinity") == ["/", "/dead"]
    assert [dav("GET", "dead").status, dav("DELETE", "dead").status] == [404, 204]


def test_a_read_cap_serves_read_only(start_dav, shared_grid, root):
    (root / "file").create(b"words")
    dav = start_dav(shared_grid.home, root.cap().read_cap())
    for method, path in [("PUT", "file"), ("PUT", "new"), ("DELETE", "file"), ("MKCOL", "new"), ("MOVE", "file")]:
        assert dav(method, path, Destination=dav.url + "other").status == 403
    assert dav("GET", "file").body == b"words"


def test_four_servers_down_fail_an_upload(start_dav, make_grid):
    servers = make_grid()
    servers.cli("alias", "create", "home")
    servers.cli("put", "-", "home:file", stdin=b"old")
    dav = start_dav(servers.home, "home:")
    servers.kill(0, 1, 2, 3)
    assert dav("PUT", "file", b"new").status == 503
    assert dav("DELETE", "file").status == 409  # rclone's answer to any failed upload.
    assert dav("GET", "file").body == b"old"
