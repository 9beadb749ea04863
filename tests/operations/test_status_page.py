"""The status page, in a real browser, on a real grid."""

import contextlib
import http.client

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tenfold.cli.status import _page_secret
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.grid import ports
from tenfold.protocol.membership.keepers import Succession
from tenfold.protocol.membership.roster import Identity, Roster
from tests.browser import chromium
from tests.live_grid import tenfold
from tests.operations.page import HOSTILE_NAME, status_page


@pytest.fixture
def page():
    with chromium() as browser:
        yield browser.new_page()


def test_the_page_follows_the_grid_and_names_stay_text(make_grid, page):
    expect.set_options(timeout=90_000)
    grid = make_grid()
    for number in range(3):
        grid.cli("put", "-", stdin=b"%d" % number)
    with status_page(grid) as url:
        page.goto(url.geturl())
        expect(page.locator("#shares [data-shares='10'] b")).to_have_text("3")
        expect(page.locator("h1")).to_have_text("All is well")
        expect(page.locator("#up .figure")).to_have_text("10 of 10")

        grid.kill(4, 7)
        expect(page.locator("#shares [data-shares='8'] b")).to_have_text("3")
        expect(page.locator("h1")).to_have_text("2 servers down")
        expect(page.locator("tr[data-state=down] th")).to_have_text(["server-4", "server-7"])
        expect(page.locator("tr[data-state=down]").first).to_contain_text("down since 20")
        assert page.evaluate("servers.scrollWidth <= servers.clientWidth")

        cooperative = grid.folder / "cooperative"
        address = f"127.0.0.1:{ports.reserve_new(grid.folder, 1)[0]}"
        offer = ["--address", address, "--disk", "1 TB", "--zone", "<b>"]
        tenfold("coop", "admit", HOSTILE_NAME, *offer, "--dir", cooperative)
        grid.cli("publish", cooperative / "roster")
        expect(page.locator("tr[data-state=down] th").last).to_have_text(HOSTILE_NAME)
        expect(page.locator("#up .cells i").last).to_have_attribute("title", f"{HOSTILE_NAME}: down")
        expect(page.locator("img, #servers b")).to_have_count(0)


def test_the_page_says_what_to_do_about_lost_disks(make_grid, page):
    grid = make_grid()
    grid.command("down")
    grid.wipe(*range(7))
    grid.command("up")
    with status_page(grid) as url:
        page.goto(url.geturl())
        expect(page.locator("h1")).to_have_text("1 group of files has lost too many disks")
        expect(page.locator("#advice")).to_contain_text("If disks are missing, put them back")


def test_another_sites_name_for_this_machine_gets_nothing(shared_grid):
    with status_page(shared_grid) as url:
        for host, status in ((f"localhost:{url.port}", 200), (f"elsewhere.example:{url.port}", 421)):
            with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
                connection.request("GET", url.path, headers={"Host": host})
                assert connection.getresponse().status == status


def test_the_page_and_its_metrics_need_the_secret_address(shared_grid):
    with status_page(shared_grid) as url:
        wrong = ["/", "/metrics", f"/{'0' * 32}/", f"{url.path[:-2]}/metrics", "/%C3%A9"]
        for path, status in (*((path, 403) for path in wrong), (url.path, 200), (f"{url.path}metrics", 200)):
            with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
                connection.request("GET", path)
                assert connection.getresponse().status == status
    with status_page(shared_grid) as again:
        assert again.path == url.path


def test_the_secret_changes_with_a_rekey_and_with_the_keeper():
    first, second, third, own = (Signer(bytes([number]) * 32) for number in range(4))
    member, founding = Identity(first, Pass.issue(first, Role.MEMBER, first.key), own=own), Roster(first.key, 1, ())
    succeeded = replace(founding, successions=(Succession(first.key, 1, second.key, ()),))
    devices = member, replace(member, device=second), replace(member, device=third)
    assert len({_page_secret(one, roster) for one in devices for roster in (founding, succeeded)}) == 6
