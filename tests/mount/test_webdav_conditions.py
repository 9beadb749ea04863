"""WebDAV overwrites a colleague's save only for a client that has set no condition and holds no lock."""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import unquote

import pytest

from tenfold.errors import ConflictError
from tenfold.frontends.webdav.copying import Terms, copy
from tests.mount.mounting import at_once
from tests.mount.test_webdav import RCLONES_QUESTION, dav, start_dav  # noqa: F401

WISH = b'<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>'


@pytest.fixture
def server(dav):  # noqa: F811
    return dav


def lock(server, path):
    token = server("LOCK", path, WISH, User_Agent="editor").headers["Lock-Token"].strip("<>")
    return {"If": f"<{server.url}{path}> (<{token}>)", "User_Agent": "editor"}


@pytest.mark.parametrize("locked", ["d", "d/doc"])
@pytest.mark.parametrize("method", ["PUT", "MOVE", "COPY"])
def test_a_locks_holder_must_itself_read_a_colleagues_save(server, root, locked, method):
    def save(text):
        if method == "PUT":
            return server("PUT", "d/doc", text, **held).status
        server("PUT", "tmp", text)
        return server(method, "tmp", Destination=f"{server.url}d/doc", **held).status

    (root / "d").mkdir()
    stored = (root / "d/doc").create(b"old")
    held = lock(server, locked)
    assert [save(b"one"), save(b"two")] == [204, 204]
    stored.replace(b"theirs")
    assert server("GET", "d/doc", User_Agent="thumbnailer").body == b"theirs"
    assert (save(b"three"), stored.read()) == (412, b"theirs")
    server("GET", "d/doc", User_Agent="editor")
    assert (save(b"merged"), stored.read()) == (204, b"merged")


@pytest.mark.parametrize("method", ["MOVE", "COPY"])
def test_a_save_that_comes_after_the_locks_check_is_not_overwritten_either(grid, root, method):
    """These are the steps that follow the check."""
    stored, source = (root / "doc").create(b"old"), root / "tmp"
    source.create(b"mine")
    seen = stored.stat().last_change
    stored.replace(b"theirs")
    with pytest.raises(ConflictError):
        if method == "MOVE":
            grid.thread.run(lambda: source.twin.rename(root.twin / "doc", if_version=seen))
        else:
            trail, terms = [root.entry(), source.entry()], Terms(True, {seen}, lambda source, made: None)
            grid.thread.run(lambda: copy(trail, source.twin, root.twin / "doc", terms, deep=False))
    assert (stored.read(), source.open().read()) == (b"theirs", b"mine")


def test_a_directorys_lock_covers_new_files(server, root):
    (root / "d").mkdir()
    held = lock(server, "d")
    theirs = (root / "d/theirs").create(b"theirs")
    assert [server("PUT", f"d/{name}", b"x", **held).status for name in ("mine", "mine", "theirs")] == [201, 204, 412]
    assert theirs.read() == b"theirs"


def test_renaming_a_folder_under_a_lock_does_not_count_as_reading_it(server, root):
    (root / "d/s").mkdir(parents=True)
    theirs, _ = ((root / "d/s" / name).create(b"old") for name in ("theirs", "mine"))
    held = lock(server, "d")
    theirs.replace(b"theirs")
    assert server("MOVE", "d/s", Destination=f"{server.url}d/t", **held).status == 201
    assert [server("PUT", f"d/t/{name}", b"x", **held).status for name in ("mine", "theirs")] == [204, 412]


def test_a_locked_file_that_a_colleague_has_saved_is_not_moved_aside(server, root):
    stored = (root / "doc").create(b"old")
    held = lock(server, "doc")
    stored.replace(b"theirs")
    assert server("MOVE", "doc", Destination=f"{server.url}doc~", **held).status == 412


@pytest.mark.parametrize("tag", ["", "</a%20b> ", "<{url}a%20b> "])
def test_an_if_header_holds_in_each_of_its_forms(server, root, tag):
    def put(condition):
        return server("PUT", "a b", b"mine", If=f"{tag.format(url=server.url)}({condition})").status

    etag = server("PUT", "a b", b"first").headers["ETag"]
    (root / "a b").put(b"theirs")
    assert [put(f"[{etag}]"), put("<opaquelocktoken:gone>")] == [412, 412]
    assert put(f"[{server('HEAD', 'a b').headers['ETag']}]") == 204
    (root / "a b").remove()
    assert (put(f"[{etag}]"), root.entries()) == (412, [])


@pytest.mark.parametrize("headers", [{"X_Expected_Entity_Length": str(5 << 30)}, {"X_OC_Mtime": "soon"}])
def test_the_first_delete_after_a_refused_upload_is_refused_too(server, root, headers):
    (root / "mail").create(b"last night's")
    assert server("PUT", "mail", b"x", **headers).status in (400, 413)
    assert [server("DELETE", "mail").status for _ in range(2)] == [409, 204]


def test_rclones_first_delete_of_a_file_that_only_an_earlier_process_has_shown_it_is_refused(server, root):
    """It is cleaning up after an upload that the restart has broken off."""
    for name in ("listed", "unlisted"):
        (root / name).mkdir()
        (root / name / "mail").create(b"last night's")
    assert server("PROPFIND", "listed/", RCLONES_QUESTION, Depth="1", User_Agent="rclone/v1").status == 207
    paths = ["listed/mail", "unlisted/mail", "unlisted/mail", "unlisted/"]
    assert [server("DELETE", path, User_Agent="rclone/v1").status for path in paths] == [204, 409, 204, 204]


def test_rclone_does_not_take_a_directory_of_symlinks_for_an_empty_one(server, root):
    for name in ("empty", "links"):
        (root / name).mkdir()
    (root / "links/current").symlink("v2")
    assert [server("DELETE", path, User_Agent="rclone/v1").status for path in ("empty/", "links/")] == [204, 409]
    assert (root / "links/current").entry().target == "v2"
    assert server("DELETE", "links/").status == 204


@pytest.mark.parametrize("method", ["PUT", "COPY"])
def test_racing_saves_leave_a_content_with_its_own_time(server, start_dav, shared_grid, root, method):  # noqa: F811
    def save(side):
        if method == "PUT":
            return servers[side]("PUT", "doc", b"%d" % times[side], X_OC_Mtime=str(times[side]))
        return servers[side]("COPY", str(times[side]), Destination=f"{servers[side].url}doc")

    servers, stored = [server, start_dav(shared_grid.home, root.cap())], (root / "doc").create(b"old")
    for times in ((step, step + 1) for step in range(1, 60, 2)):
        for seconds in times if method == "COPY" else ():
            (root / str(seconds)).create(b"%d" % seconds, mtime_ns=seconds * 10**9)
        assert [answer.status for answer in at_once(save, 0, 1)] == [204, 204]
        assert (root / "doc").info().mtime_ns == int(stored.read()) * 10**9


def test_a_file_that_keeps_being_replaced_is_always_there(server, root):
    def replace():
        for _ in range(40):
            (root / "notes").create(b"nine long", replace=True)

    (root / "notes").create(b"nine long")
    with ThreadPoolExecutor(1) as pool:
        replacing = pool.submit(replace)
        while not replacing.done():
            assert server("GET", "notes").body == b"nine long"
            assert b"getcontentlength>9<" in server("PROPFIND", "", Depth="1").body
        replacing.result()


def test_a_path_that_leads_out_gets_a_whole_answer(server):
    assert server("GET", "../x").status == 400


@pytest.mark.parametrize(
    "extra",
    [{"If": ' (["other"])'}, {"If": ' (Not ["other"])'}, {"If-Unmodified-Since": "Fri, 01 Jan 2100 00:00:00 GMT"}],
)
def test_a_further_condition_does_not_take_the_place_of_a_locks_check(server, root, extra):
    stored = (root / "doc").create(b"old")
    held = lock(server, "doc")
    stored.replace(b"theirs")
    headers = held | {name: held.get(name, "") + value for name, value in extra.items()}
    assert (server("PUT", "doc", b"mine", **headers).status, stored.read()) == (412, b"theirs")
    current = server("HEAD", "doc").headers["ETag"]
    assert (server("PUT", "doc", b"merged", If_Match=current, **held).status, stored.read()) == (204, b"merged")


@pytest.mark.parametrize("method", ["PUT", "COPY"])
def test_a_name_whose_file_was_deleted_by_its_cap_can_be_written_anew(server, root, method):
    (root / "source").create(b"new")
    (root / "doc").create(b"old").delete()
    if method == "PUT":
        assert server("PUT", "doc", b"new").status == 204
    else:
        assert server("COPY", "source", Destination=f"{server.url}doc").status == 204
    assert (root / "doc").open().read() == b"new"


def test_the_name_under_which_wsgidav_keeps_its_styles_can_be_used(server, root):
    assert server("PUT", ":dir_browser", b"mine").status == 201
    assert server("GET", ":dir_browser").body == (root / ":dir_browser").open().read() == b"mine"
    (styles,) = re.findall(r'href="/([^"]*\.css)"', server("GET", "").body.decode())
    assert server("GET", styles).status == 200


def test_a_lock_on_a_new_name_holds_in_both_its_forms(server):
    lock(server, "cafe\u0301")
    assert [server("PUT", name, b"x").status for name in ("cafe\u0301", "caf\xe9")] == [423, 423]


def test_the_shared_directory_itself_can_be_locked(server):
    lock(server, "")
    assert server("PUT", "new", b"x").status == 423


@pytest.mark.parametrize("method", ["PUT", "MKCOL", "MOVE", "COPY"])
def test_a_locked_name_that_another_device_has_removed_stays_locked_in_both_forms(server, root, method):
    (root / "source").create(b"new")
    lock(server, "caf\xe9")
    (root / "caf\xe9").remove()
    for name in ("cafe%CC%81", "caf%C3%A9"):
        if method in ("PUT", "MKCOL"):
            assert server(method, unquote(name), b"").status == 423
        else:
            assert server(method, "source", Destination=server.url + name).status == 423


def test_a_save_within_the_second_that_a_client_names_is_a_modification(server):
    server("PUT", "doc", b"old", X_OC_Mtime="1700000000")
    since = server("GET", "doc").headers["Last-Modified"]
    server("PUT", "doc", b"new", X_OC_Mtime="1700000000")
    assert server("GET", "doc", If_Modified_Since=since).body == b"new"
    assert server("GET", "doc", If_Modified_Since="Wed, 15 Nov 2023 00:00:00 GMT").status == 304


@pytest.mark.parametrize("release", ["4.4.1", "4.6.0", "4.50.0"])
def test_an_untested_release_of_wsgidav_is_refused_at_the_start(shared_grid, release):
    program = f"import sys, wsgidav; wsgidav.__version__ = '{release}'\n"
    program += "from tenfold.cli.main import main; sys.exit(main())"
    command = [sys.executable, "-c", program, "webdav", "nowhere:", "--home", shared_grid.home]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 1 and f"WsgiDAV {release}: pip install" in ended.stderr


def test_a_download_that_resumes_by_date_gets_no_part_of_another_version(server):
    server("PUT", "doc", b"old", X_OC_Mtime="1700000000")
    since = server("GET", "doc").headers["Last-Modified"]
    server("PUT", "doc", b"new", X_OC_Mtime="1700000000")
    whole = server("GET", "doc", Range="bytes=1-", If_Range=since)
    assert (whole.status, whole.body) == (200, b"new")
    assert server("GET", "doc", Range="bytes=1-", If_Range=whole.headers["ETag"]).body == b"ew"


def test_a_download_that_was_broken_off_does_not_count_as_reading(server, root):
    stored = (root / "doc").create(b"old")
    held = lock(server, "doc")
    stored.truncate(100_000_000)
    with closing(server.begin("GET", "doc", User_Agent="editor")) as download:
        assert download.getresponse().status == 200
    assert server("PUT", "doc", b"mine", **held).status == 412
    stored.truncate(0)
    server("GET", "doc", User_Agent="editor")
    assert server("PUT", "doc", b"mine", **held).status == 204
