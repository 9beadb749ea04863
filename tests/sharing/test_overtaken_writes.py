"""A removal gives the share fresh keys after WebDAV or `cp` has looked a path up, and before it writes there."""

import base64
import io
import os
from wsgiref.util import setup_testing_defaults

import pytest

import tenfold
from tenfold.cli.copying import Copy
from tenfold.cli.ends import GridEnd, LocalEnd
from tenfold.frontends.webdav.gate import Gate
from tenfold.frontends.webdav.listener import HAS_HUNG_UP
from tenfold.frontends.webdav.resources import Provider
from tenfold.frontends.webdav.serve import _application
from tests.sharing.conftest import share
from tests.sync.conftest import files_under

TIME_S = 1_000_000_000


@pytest.fixture
def team(member):
    """Olga's connection, and Ann, who may write `home:team`."""
    olga, ann = member("olga"), member("ann")
    with tenfold.connect_blocking(olga.home) as grid:
        grid.path("home:team/books").mkdir(parents=True)
        grid.path("home:team/books/ledger").create(b"olga")
        share(olga, "home:team", ann, "--write")
        yield grid, ann


def remove_someone(grid):
    grid.shares.add("home:team", "bob")
    grid.shares.remove("home:team", "bob")


def files_of(grid):
    return {path.removeprefix("home:team/"): text for path, text in files_under(grid.path("home:team")).items()}


def test_each_webdav_request_goes_on(team, monkeypatch):
    def overtaken(provider, path, environ):
        found = look_up(provider, path, environ)
        if environ.pop("test.is_first", False):
            remove_someone(owners)
        return found

    def request(method, path, body=b"", **headers):
        environ = {"REQUEST_METHOD": method, "PATH_INFO": f"/{path}", "SCRIPT_NAME": "", "test.is_first": True}
        environ |= {"wsgi.input": io.BytesIO(body), "CONTENT_LENGTH": str(len(body)), HAS_HUNG_UP: lambda: False}
        environ["HTTP_AUTHORIZATION"] = "Basic " + base64.b64encode(b"ann:secret").decode()
        setup_testing_defaults(environ)
        environ |= {f"HTTP_{name.upper()}": value for name, value in headers.items()}
        answers = []
        content = b"".join(application(environ, lambda status, headers, *_: answers.append((status, dict(headers)))))
        assert answers[0][0].startswith("2"), (method, path, content)
        return content, answers[0][1]

    (owners, ann), look_up = team, Provider.get_resource_inst
    monkeypatch.setattr(Provider, "get_resource_inst", overtaken)
    with tenfold.connect_blocking(ann.home) as grid:
        application = Gate(_application(grid, grid.path("team:").entry().cap, "secret", grid.path("team:")))
        content, headers = request("GET", "books/ledger")
        assert content == b"olga"
        request("PUT", "books/ledger", b"ann", if_match=headers["ETag"], x_oc_mtime=str(TIME_S))
        request("PUT", "books/new", b"new")
        request("MKCOL", "books/2027")
        request("COPY", "books", destination="/copy")
        request("MOVE", "books/new", destination="/books/2027/moved")
        request("DELETE", "copy/new")
    assert files_of(owners) == {"books/ledger": b"ann", "books/2027/moved": b"new", "copy/ledger": b"ann"}
    assert owners.path("home:team/books/ledger").info().mtime_ns == TIME_S * 10**9


@pytest.mark.parametrize("before", ["_enter", "_copy_files", "_finish"])
async def test_cp_goes_on(team, tmp_path, monkeypatch, before):
    async def overtaken(*arguments):
        if not removals:
            removals.append(remove_someone(owners))
        return await step(*arguments)

    (owners, ann), step, removals = team, getattr(Copy, before), []
    files = {"books/ledger": b"ann", "books/small": b"small", "books/large": os.urandom(1 << 21), "books/new/f": b"f"}
    for path, content in files.items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_bytes(content)
        os.utime(tmp_path / path, (TIME_S, TIME_S))
    monkeypatch.setattr(Copy, before, overtaken)
    async with tenfold.connect(ann.home) as grid:
        await (target := await GridEnd.at(grid.path("team:"))).load(["books"])
        await Copy(lambda *_: None, recursive=True).run(
            [LocalEnd(str(tmp_path / "books"), named=True)], target, inside=True
        )
    assert removals and files_of(owners) == files
    assert {owners.path(f"home:team/{path}").info().mtime_ns for path in files} == {TIME_S * 10**9}
