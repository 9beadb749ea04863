"""A link's download ends well on a poor line, and beside other recipients."""

import contextlib
import json
import random
import socket
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from tenfold.config.gateway import parse_url
from tenfold.frontends.gateway.downloads import IDLE_S, Download, Downloads
from tenfold.frontends.gateway.ledger import Account, Ledger, SpentError
from tests.links.visitor import TIMEOUT_MS, Asker, gateway_of, request_body

RUN = 256
SIZE = 3 * RUN * 4096 - 100
noise = random.Random(96).randbytes


@pytest.fixture
def linked(grid, member, top):
    """`linked(downloads)` gives a function that asks for a run as part of a named download, and gives the status."""

    def linked(downloads):
        file = (top / "f").create(noise(SIZE))
        asker = Asker(
            gateway_of(grid), member.links.create(top / "f", follow=True, most_bytes=downloads * SIZE).address
        )
        fields = {"file": file.cap.index, "version": asker.header(file.cap.index).id, "count": RUN}
        return lambda name, run: asker.ask("run", **fields, first=run * RUN, download=name.encode())[0]

    return linked


def test_three_of_four_who_download_together_get_a_file_that_allows_three(linked):
    ask = linked(3)
    assert [ask(name, 0) for name in "abcd"] == [200, 200, 200, 429]
    assert ask("", 0) == 429
    assert [ask(name, run) for run in (1, 2) for name in "abc"] == [200] * 6
    assert ask("d", 0) == 429


def test_runs_that_are_asked_for_again_cost_no_download(linked):
    ask = linked(2)
    assert [ask(name, run) for name in "ab" for run in (0, 0, 1, 1, 2, 2)] == [200] * 12
    assert ask("c", 0) == 429


def test_breaking_off_and_repeating_come_to_an_end(linked):
    ask = linked(1)
    statuses = [ask("a", 0) for _ in range(14)]
    assert statuses == [200] * 12 + [429] * 2


def test_what_an_idle_download_has_set_aside_is_free_again_and_what_it_took_is_not(tmp_path):
    def download(name):
        return Download(Account(name, 10**9, 0, ""), 100, 100, lambda _, content: [(link, content)])

    link, now_s = Account("link", 150, 0, "spent"), 0
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        downloads = Downloads(ledger, lambda: now_s)
        downloads.charge(download("a"), 40, 40)
        with pytest.raises(SpentError, match="Others are downloading"):
            downloads.charge(download("b"), 40, 40)
        now_s += IDLE_S + 1
        downloads.charge(download("b"), 100, 100)
        with pytest.raises(SpentError, match="spent"):
            downloads.charge(download("a"), 10, 10)


def test_callers_who_take_no_reply_hold_up_nobody_else(grid, member, top):
    file = (top / "f").create(noise(SIZE))
    asker = Asker(gateway_of(grid), member.links.create(top / "f", follow=True).address)
    header, address = asker.header(file.cap.index), urlsplit(asker.gateway)
    body = request_body(asker.code, file.cap.index, version=header.id, count=RUN)
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            slow = stack.enter_context(socket.socket())
            slow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            slow.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            slow.connect((address.hostname, address.port))
            slow.sendall(b"POST /1/run HTTP/1.1\r\nHost: g\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            slow.settimeout(120)  # The gateway gives up on an earlier caller only after 180 s.
            assert slow.recv(12) == b"HTTP/1.1 200"
        assert asker.run(file.cap.index, header, count=RUN)[0] == 200


@pytest.mark.parametrize("fault", ["refused", "silent"])
def test_a_download_outlasts_a_line_that_fails_and_says_that_it_waits(member, top, visitor, fault):
    def line(route):
        if not (is_down and json.loads(route.request.post_data)["first"] >= RUN):
            return route.continue_()
        attempts.append(route)
        if fault == "refused":
            route.abort()

    (top / "f.bin").put(data := noise(SIZE))
    visitor.context.clock.install()
    visitor.open(member.links.create(top / "f.bin", most_bytes=SIZE).address)
    attempts, is_down, page = [], True, visitor.page
    visitor.context.route("**/1/run", line)
    page.get_by_role("button", name="Download: f.bin").click()
    expect(page.locator("#files output")).to_contain_text("1.05 MB of", timeout=TIMEOUT_MS)
    while len(attempts) < 18:
        page.clock.fast_forward(31_000)
        page.wait_for_timeout(20)
        assert "cannot be reached" not in page.locator("#files output").text_content()
    expect(page.locator("#files output")).to_contain_text("Waiting for the connection")
    with page.expect_download() as saving:
        is_down = False
    assert saving.value.path().read_bytes() == data


def test_text_that_is_not_unicode_is_not_shown_garbled(member, top, visitor):
    for encoding in "cp1252", "utf-8", "utf-16":
        (top / f"{encoding}.csv").put("café;3 €".encode(encoding))
    visitor.open(member.links.create(top).address)
    assert "Download it instead" in (shown := visitor.press("Show", "cp1252.csv").text_content())
    assert "caf" not in shown
    for name in "utf-8.csv", "utf-16.csv":
        assert visitor.press("Show", name).query_selector("pre").text_content() == "café;3 €"


def test_a_pages_address_may_end_in_its_index_file():
    assert parse_url("https://example.org/links/index.html") == "https://example.org/links/"
