"""Someone who has only a link: with a browser, or with bare requests to a gateway."""

import base64
import json
import urllib.error
import urllib.request
from pathlib import Path

from playwright.sync_api import expect

from tenfold.config.device import load_device
from tenfold.config.gateway import sites_in
from tenfold.format.statements import Header
from tenfold.format.weblink import Code

PHONE = {"width": 360, "height": 640}
TIMEOUT_MS = 120_000


class Visitor:
    def __init__(self, browser):
        self.context = browser.new_context(viewport=PHONE)
        self.context.set_default_timeout(TIMEOUT_MS)
        self.script_errors = []
        self.page = None

    def open(self, address):
        """Returns what the page says instead of its list, if anything."""
        self.page, self.downloads = self.context.new_page(), []
        self.page.on("pageerror", self.script_errors.append)
        self.page.on("download", lambda download: self.downloads.append(download))
        self.page.goto(address)
        expect(self.page.locator("#status")).not_to_have_text("Opening…", timeout=TIMEOUT_MS)
        return self.page.locator("#status").text_content()

    def names(self):
        while (closed := self.page.locator("details:not([open]) > summary")).count():
            opened = self.page.locator("details > ul").count()
            closed.first.click()
            expect(self.page.locator("details > ul")).to_have_count(opened + 1)
        return self.page.locator("#files .name").all_text_contents()

    def press(self, words, name):
        """Returns the file's row once it is done."""
        button = self.page.get_by_role("button", name=f"{words}: {name}", exact=True)
        row = button.locator("xpath=ancestor::li[1]").element_handle()
        button.click()
        row.wait_for_selector("button.main:enabled")
        return row

    def download(self, name):
        """The bytes that the browser has saved, or else the page's words."""
        before = len(self.downloads)
        said = self.press("Download", name).query_selector("output").text_content()
        if not said.startswith("Done"):
            assert all(one.failure() for one in self.downloads[before:])
            return said
        if not self.downloads[before:]:
            self.page.wait_for_event("download")
        return Path(self.downloads[-1].path()).read_bytes()


def gateway_of(grid):
    return sites_in(load_device(grid.home).roster).gateway


def post(url, body, headers=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, headers or {})) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read()


def request_body(code, file=None, **fields):
    fields |= {"ticket": code.ticket.body, "file": file or code.ticket.index}
    return json.dumps(fields, default=lambda raw: base64.b64encode(raw).decode()).encode()


class Asker:
    """Without a `file`, it asks for the link's record."""

    def __init__(self, gateway, address):
        self.gateway, self.code = gateway, Code.parse(address)

    def ask(self, verb, file=None, headers=None, **fields):
        return post(f"{self.gateway}1/{verb}", request_body(self.code, file, **fields), headers)

    def header(self, file=None):
        status, body = self.ask("open", file)
        assert status == 200, body
        return Header.parse(base64.b64decode(json.loads(body)[-1]["header"]))

    def run(self, file, header, first=0, count=None):
        return self.ask("run", file, version=header.id, first=first, count=count or header.chunks)
