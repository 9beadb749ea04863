"""What the app refuses. Every request goes to the test's own app."""

import http.client
import os
import subprocess
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from tests.app.member import invite
from tests.live_grid import TENFOLD


def request(member, method, path, body=None, **headers):
    with closing(http.client.HTTPConnection(urlsplit(member.address).netloc, timeout=120)) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        response.text = response.read().decode()
        return response


def test_nothing_is_shown_or_done_without_the_secret_the_host_and_the_origin(ann):
    address = urlsplit(ann.address)
    secret, origin = address.path, f"http://{address.netloc}"
    assert address.hostname == "127.0.0.1"
    change = f"{secret}new-folder?name=made"
    refused = [
        *(request(ann, "GET", path) for path in ("/", "/recovery", "/static/app.js", f"{secret[:-2]}/recovery")),
        request(ann, "POST", "/new-folder?name=made", Origin=origin),
        request(ann, "GET", f"{secret}recovery", Host=f"other.test:{address.port}"),
        request(ann, "GET", f"{secret}recovery", Origin="http://other.test"),
        *(request(ann, "POST", change, Origin=other) for other in ("http://other.test", "null", f"{origin}0")),
        request(ann, "POST", change),
    ]
    assert {response.status for response in refused} == {403}
    assert not any(secret[1:-2] in response.text for response in refused)
    assert request(ann, "GET", change).status == 200 and ann.cli("ls").text == ""
    assert request(ann, "POST", change, Origin=origin).status == 303 and ann.cli("ls").text == "made"

    ann.cli("put", "-", "home:page.html", stdin=b"<script>alert(1)</script>")
    headers = request(ann, "GET", f"{secret}download?at=home:page.html").headers
    assert (headers["Content-Type"], headers["X-Content-Type-Options"]) == ("application/octet-stream", "nosniff")
    assert headers["Content-Disposition"].startswith("attachment;")

    cap = ann.cli("cap", "write", "home:made").text
    for method, path in (
        ("GET", f"files?at={cap}"),
        ("GET", "files?at=home:.."),
        ("GET", "files?at=home:page.html"),
        ("GET", "download?at=home:made"),
        ("GET", "rewind?when=yesterday"),
        ("POST", f"new-folder?name={cap}"),
        ("POST", "new-folder?name=a/b"),
        ("POST", "add-share?name=x&code=tf1dr-short"),
        ("POST", "share?at=home:"),
        ("POST", "delete?at=home:"),
        ("POST", f"pause?folder={ann.user}"),
        ("POST", f"skip?folder={ann.top}&path=../.tenfold"),
    ):
        response = request(ann, method, secret + path, Origin=origin)
        assert response.status == 400 and cap not in response.text, path
    too_large = {"Origin": origin, "Content-Length": str(10**17)}
    assert request(ann, "PUT", f"{secret}upload?name=huge", **too_large).status == 400

    with closing(http.client.HTTPConnection(address.netloc)) as connection:
        connection.request("PUT", f"{secret}upload?name=cut", b"half", {"Origin": origin, "Content-Length": "8"})
    ann.click("Files")
    ann.stop()
    assert ann.cli("ls").text.split() == ["made", "page.html"]


def test_a_download_that_the_servers_break_off_does_not_pass_for_whole(make_grid, computer):
    ann = computer("ann", invite(grid := make_grid()))
    ann.cli("put", "-", "home:film", stdin=os.urandom(64_000_000))
    address = urlsplit(ann.address)
    with closing(http.client.HTTPConnection(address.netloc, timeout=120)) as connection:
        connection.request("GET", f"{address.path}download?at=home:film")
        response = connection.getresponse()
        grid.kill(*range(10))
        with pytest.raises(http.client.IncompleteRead):
            response.read()


def test_a_second_start_opens_the_first_and_a_restart_has_a_new_secret(computer):
    ann = computer("ann")
    second = subprocess.run([*TENFOLD, "app"], env=ann.environment, capture_output=True, text=True, check=True)
    assert second.stdout == f"Open {ann.address}\n"
    assert not any(os.stat(path).st_mode & 0o077 for path in (ann.home, *ann.home.iterdir()))
    old = urlsplit(ann.address).path
    ann.process.kill()
    ann.process.communicate()
    ann.start()
    assert request(ann, "GET", old).status == 403
