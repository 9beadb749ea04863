"""A member with a computer of their own: a temporary HOME, a desktop that only takes notes, the app, and its page."""

import contextlib
import json
import subprocess
import sys
import uuid

from playwright.sync_api import expect

from tests.live_grid import TENFOLD, tenfold, wait_for

PATIENCE_S = 120
NOTE_TAKER = """#!{python}
import json, sys
with open(sys.argv[0] + ".calls", "a") as calls:
    print(json.dumps(sys.argv[1:]), file=calls)
"""


def invite(grid, name="Ann", quota="1 GB"):
    name = f"{name} {uuid.uuid4().hex[:6]}"
    return tenfold("coop", "invite", name, "--quota", quota, "--dir", grid.folder / "cooperative").text


class Member:
    def __init__(self, user, browser):
        self.user, self.home, self.top = user, user / ".tenfold", user / "Tenfold"
        (user / ".bin").mkdir(parents=True)
        for name in ("notify-send", "xdg-open"):
            (user / ".bin" / name).write_text(NOTE_TAKER.format(python=sys.executable))
            (user / ".bin" / name).chmod(0o755)
        self.environment = {"HOME": str(user), "PATH": str(user / ".bin"), "LC_ALL": "C.UTF-8"}
        self.page = browser.new_page(viewport={"width": 900, "height": 640})
        self.page.set_default_timeout(PATIENCE_S * 1000)
        expect.set_options(timeout=PATIENCE_S * 1000)
        self.addresses, self.script_errors = [], []
        self.page.on("request", lambda request: self.addresses.append(request.url))
        self.page.on("pageerror", lambda error: self.script_errors.append(error))
        self.process = None

    def start(self):
        with open(self.user / ".log", "a") as log:
            command = [*TENFOLD, "app"]
            self.process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, env=self.environment, text=True
            )
        self.address = self.process.stdout.readline().removeprefix("Open ").strip()
        assert self.address, self.log
        self.page.goto((self.home / "app.html").as_uri())
        self.page.wait_for_url(f"{self.address}**")

    def stop(self):
        if self.process:
            self.process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(PATIENCE_S)
            self.process.kill()
            self.process.stdout.close()
            assert self.process.wait() == 0, self.log

    @property
    def log(self):
        return (self.user / ".log").read_text()

    def calls(self, program):
        notes = self.user / ".bin" / f"{program}.calls"
        return list(map(json.loads, notes.read_text().splitlines())) if notes.exists() else []

    def is_notified(self, words):
        return wait_for(lambda: [call for call in self.calls("notify-send") if words in call[-2]], PATIENCE_S)

    def cli(self, *arguments, **options):
        return tenfold(*arguments, env={"TENFOLD_HOME": str(self.home)}, **options)

    def click(self, *names):
        """Links or buttons, in turn."""
        for name in names:
            link, button = (self.page.get_by_role(role, name=name, exact=True) for role in ("link", "button"))
            link.or_(button).first.click()
            self.page.wait_for_load_state()

    def sees(self, words, within="main"):
        expect(self.page.locator(within)).to_contain_text(words)

    def has(self, path, content):
        """Waits until the synced folder has that, or with None has nothing there."""

        def is_so():
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                return (self.top / path).read_bytes() == content
            return content is None and not (self.top / path).exists()

        wait_for(is_so, PATIENCE_S)

    def join(self, code):
        self.page.get_by_label("Invitation or recovery code").fill(code)
        self.click("Join")

    def begin_syncing(self):
        self.click("Choose a folder", "Start syncing")
        self.sees("All is saved", "h1")

    def upload(self, files):
        payloads = [{"name": name, "mimeType": "text/html", "buffer": data} for name, data in files.items()]
        self.page.get_by_label("Upload files").set_input_files(payloads)

    def download(self, name):
        with self.page.expect_download() as download:
            self.click(name)
        return download.value.path().read_bytes()
