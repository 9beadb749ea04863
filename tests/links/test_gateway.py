"""`tenfold gateway` as strangers meet it, by bare requests."""

import contextlib
import os
import shutil
import ssl
import subprocess
import sys
import urllib.request
from pathlib import Path
from unittest import mock

import pytest
from aiohttp.test_utils import make_mocked_request

from tenfold import connect
from tenfold.format.caps import ReadCap
from tenfold.format.weblink import Code
from tenfold.frontends.gateway.allowances import Allowances
from tenfold.frontends.gateway.ledger import Account, Ledger
from tenfold.frontends.gateway.serve import _caller
from tenfold.frontends.gateway.service import Gateway
from tests.links.visitor import Asker, gateway_of, post
from tests.live_grid import TENFOLD, is_alive, tenfold, wait_for
from tests.operations.test_cooperative import Member, coop, publish

SIZE = 1_000_000


@pytest.fixture
def home(grid, tmp_path):
    """A device of the gateway's member, with a ledger of its own."""
    ignored = shutil.ignore_patterns("*.db*", "running.pid")
    return shutil.copytree(grid.folder / "gateway", tmp_path / "gateway", ignore=ignored)


@pytest.fixture
def running(home, port):
    """It ends by SIGKILL."""

    @contextlib.contextmanager
    def run(*options):
        command = [*TENFOLD, "gateway", "--home", home, "--listen", f"127.0.0.1:{port}", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield process.stdout.readline().split()[3].removesuffix(".")
            finally:
                process.kill()

    return run


def download(gateway, address, file):
    """The status and words of the first refusal, if any."""
    asker = Asker(gateway, address)
    if (opened := asker.ask("open", file.cap.index))[0] != 200:
        return opened
    status, body = asker.run(file.cap.index, asker.header(file.cap.index))
    return None if status == 200 else (status, body)


@pytest.mark.parametrize(
    ("options", "most_bytes", "words"),
    [
        ([], 2 * SIZE, b"too little left"),
        (["--per-member=3MB"], None, b"sender's"),
        (["--daily=3MB"], None, b"gateway"),
    ],
)
def test_an_allowance_outlasts_a_killed_gateway(member, top, running, options, most_bytes, words):
    file = (top / "f").create(os.urandom(SIZE))
    address = member.links.create(top / "f", follow=True, most_bytes=most_bytes).address
    for is_refused in False, False, True:
        with running(*options) as gateway:
            refusal = download(gateway, address, file)
            assert (refusal[0] == 429 and words in refusal[1]) if is_refused else not refusal


def test_skipping_open_does_not_get_round_an_allowance(grid, member, top):
    file = (top / "f").create(os.urandom(SIZE))
    asker = Asker(gateway_of(grid), member.links.create(top / "f", follow=True, most_bytes=SIZE).address)
    header = asker.header(file.cap.index)
    assert [asker.run(file.cap.index, header)[0] for _ in range(2)] == [200, 429]


def test_a_link_opens_nothing_else_and_revoking_ends_a_download(grid, member, top):
    file, other = (top / "f").create(b"f" * 9000), (top / "g").create(b"g")
    link = member.links.create(top / "f", follow=True)
    header = (asker := Asker(gateway_of(grid), link.address)).header(file.cap.index)
    assert asker.ask("open", other.cap.index)[0] == asker.run(other.cap.index, header)[0] == 410
    assert [asker.run(file.cap.index, header, *span)[0] for span in [(0, 3), (-1, 1), (1, 3), (0, -1)]] == [
        200,
        *[400] * 3,
    ]
    for ticket in other.cap.read_cap(), ReadCap(asker.code.ticket.index + bytes(32)):
        assert Asker(asker.gateway, str(Code(ticket, bytes(16)))).ask("open") == (400, b"That is not a link.")
    for body in b"", b"\xff", b"[" * 900, b"x" * 5000, b'{"ticket": "AA==", "file": ""}':
        assert post(f"{asker.gateway}1/open", body)[0] == 400
    member.links.revoke(link)
    wait_for(lambda: asker.run(file.cap.index, header)[0] == 410, poll_s=0.5)


def test_one_who_guesses_at_tickets_keeps_nobody_else_out(member, top, running):
    def guess():
        code = Code(ReadCap(os.urandom(64)), bytes(16))
        return Asker(gateway, str(code)).ask("open", headers={"X-Forwarded-For": "192.0.2.1"})[0]

    addresses = [member.links.create(top).address for _ in range(5)]
    with running("--daily=1GB") as gateway:
        assert 429 in (statuses := [guess() for _ in range(10)]) and statuses[0] == 410
        assert [Asker(gateway, address).ask("open")[0] for address in addresses] == [200] * 5


def test_a_caller_cannot_choose_its_address_behind_a_proxy_that_adds_a_line():
    headers = [("X-Forwarded-For", "192.0.2.1"), ("X-Forwarded-For", "192.0.2.2, 192.0.2.3")]
    for remote in "127.0.0.1", "::ffff:127.0.0.1":
        assert _caller(make_mocked_request("POST", "/", headers).clone(remote=remote)) == "192.0.2.3"


BOTH_FAMILIES = """
import asyncio
from aiohttp import web
from tenfold.frontends.gateway.serve import listening

async def main():
    async with listening(web.Application(), "[::]:8443"):
        for host in "127.0.0.1", "::1":
            await asyncio.open_connection(host, 8443)

asyncio.run(main())
"""


@pytest.mark.skipif(os.geteuid(), reason="a network namespace needs root")
def test_it_serves_both_families_on_the_address_for_all():
    script = 'ip link set lo up && exec "$@"'
    subprocess.run(["unshare", "--net", "sh", "-c", script, "sh", sys.executable, "-c", BOTH_FAMILIES], check=True)


async def test_a_clock_that_jumps_ahead_forgets_no_allowance(home):
    async with connect(home) as grid:
        with contextlib.closing(Ledger(home)) as ledger:
            now_s = grid.peers.host.wall_us() // 10**6
            ledger.charge([(Account("ended", 9, now_s - 999, ""), 1), (Account("running", 9, now_s + 999, ""), 1)])
            with mock.patch.object(Gateway, "_now_s", lambda _: now_s + 10**7):
                await Gateway(grid, ledger, Allowances(1, 1)).tidy()
            assert (ledger.spent("ended"), ledger.spent("running")) == (0, 1)


def test_a_host_can_block_a_link_while_the_gateway_runs(member, top, running, home):
    address = member.links.create(top).address
    with running() as gateway:
        assert (asker := Asker(gateway, address)).ask("open")[0] == 200
        tenfold("gateway", "--home", home, "--block", address)
        assert asker.ask("open") == (410, b"The gateway's host has blocked this link.")
        tenfold("gateway", "--home", home, "--unblock", address)
        assert asker.ask("open")[0] == 200


def test_it_speaks_https_and_prints_its_unit(running, home, tmp_path):
    request = "req -x509 -newkey ed25519 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout - -out -"
    (pem := tmp_path / "a b.pem").write_bytes(subprocess.run(["openssl", *request.split()], capture_output=True).stdout)
    with running("--certificate", pem) as gateway:
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=pem))
        with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
            urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(f"{gateway}1/open", b"{}")
        refusal.value.close()
    assert b"--certificate" in tenfold("gateway", "--home", home, "--listen", "192.0.2.1:443", code=2).stderr
    unit = tenfold("gateway", "--home", home, "--listen", "[::]:443", "--certificate", pem, "--unit").text
    assert f'"--certificate" "{pem}"' in unit and f'ReadWritePaths="{home}"' in unit


def test_links_outlast_their_grids_restart_and_three_servers_but_not_their_member(make_grid):
    (grid := make_grid()).command("up", "--gateway")
    zoe, pid = Member(grid, "zoe"), int(Path(grid.folder / "gateway/running.pid").read_text())
    zoe("put", "-", "home:f", stdin=b"f")
    address = zoe("link", "create", "home:f").text
    grid.stop()
    grid.command("down")
    wait_for(lambda: not is_alive(pid))
    grid.command("up")
    asker = Asker(gateway_of(grid), address)
    grid.kill(0, 1, 2)
    assert asker.run(None, asker.header())[0] == 200
    grid.start(0, 1, 2)
    coop(grid, "revoke", "zoe")
    publish(grid)
    wait_for(lambda: b"no longer a member" in asker.ask("open")[1], poll_s=0.5)
