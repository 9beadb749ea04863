"""Chromium or Firefox as Debian ships them, which look up no name and save downloads by themselves.

Playwright drives only its own build of Firefox, so this speaks each browser's own protocol.
"""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Self

import aiohttp

from tests.browser import NO_NAMES, QUIET

BROWSERS = "chromium", "firefox"


class Browser:
    def __init__(self, name: str, profile: Path) -> None:
        self.downloads, self._profile, self._is_firefox = profile / "downloads", profile, name == "firefox"
        self._runner, self._calls = asyncio.Runner(), 0

    def __enter__(self) -> Self:
        self.downloads.mkdir()
        with (log := self._profile / "log").open("w") as output:
            environment = os.environ | {"HOME": str(self._profile)}
            self._process = subprocess.Popen(
                self._command(), stdout=output, stderr=output, env=environment, start_new_session=True
            )
        self.pid = self._process.pid
        while not (found := re.search(r"ws://127\S+(?=\s)", log.read_text())):
            assert self._process.poll() is None, log.read_text()
            time.sleep(0.05)
        self._runner.run(self._connect(found[0] + "/session" * self._is_firefox))
        if self._is_firefox:
            self.call("session.new", capabilities={})
            self._tab = self.call("browsingContext.create", type="tab")["context"]
        else:
            self.call("Browser.setDownloadBehavior", behavior="allow", downloadPath=str(self.downloads))
            target = self.call("Target.createTarget", url="about:blank")
            self._tab = self.call("Target.attachToTarget", **target, flatten=True)["sessionId"]
        return self

    def __exit__(self, *_: object) -> None:
        os.killpg(self.pid, signal.SIGKILL)
        self._process.wait()
        self._runner.run(self._session.close())
        self._runner.close()

    def open(self, address: str) -> None:
        if self._is_firefox:
            self.call("browsingContext.navigate", context=self._tab, url=address, wait="complete")
        else:
            self.call("Page.navigate", url=address)

    def run(self, expression: str) -> Any:
        extra = (
            {"target": {"context": self._tab}, "userActivation": True} if self._is_firefox else {"userGesture": True}
        )
        method = "script.evaluate" if self._is_firefox else "Runtime.evaluate"
        return self.call(method, expression=expression, awaitPromise=True, **extra)["result"].get("value")

    def call(self, method: str, **params: object) -> Any:
        async def call() -> Any:
            tab = {"sessionId": self._tab} if method.startswith(("Page.", "Runtime.")) else {}
            await self._socket.send_json({"id": self._calls, "method": method, "params": params, **tab})
            while (reply := await self._socket.receive_json()).get("id") != self._calls:
                pass
            assert "result" in reply, reply
            return reply["result"]

        self._calls += 1
        return self._runner.run(call())

    async def _connect(self, address: str) -> None:
        self._session = aiohttp.ClientSession()
        self._socket = await self._session.ws_connect(address, max_msg_size=0)

    def _command(self) -> list[str]:
        shared = ["--headless", "--remote-debugging-port=0"]
        if not self._is_firefox:
            return ["chromium", *shared, "--no-sandbox", f"--user-data-dir={self._profile}", *QUIET, *NO_NAMES]
        settings = {
            "network.dns.disabled": True,
            "network.proxy.type": 0,
            "browser.download.folderList": 2,
            "browser.download.dir": str(self.downloads),
        }
        lines = (f"user_pref({json.dumps(name)}, {json.dumps(value)});\n" for name, value in settings.items())
        (self._profile / "user.js").write_text("".join(lines))
        return [shutil.which("firefox-esr") or "firefox", *shared, "--profile", str(self._profile)]
