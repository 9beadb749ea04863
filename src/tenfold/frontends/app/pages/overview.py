"""The first page: whether all is saved, what is moving, and what needs the member. And the app's own switches."""

import asyncio

from aiohttp import web

from tenfold.frontends.app import login
from tenfold.frontends.app.needs import needs_of, news_of_bin
from tenfold.frontends.app.rendering import link
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.sync.reporting.health import State
from tenfold.frontends.sync.reporting.status import SKIPPED

pages = Pages()


@pages("GET", "")
async def overview(visit: Visit) -> web.Response:
    return visit.page("overview", now=_now(visit), starts_at_login=login.starts_at_login(visit.device.home))


@pages("GET", "now")
async def live_part(visit: Visit) -> web.Response:
    return visit.page("now", now=_now(visit))


def _now(visit: Visit) -> dict[str, object]:
    folders = {folder: folder.status() for folder in visit.device.folders.values()}
    states = [status.state for status in folders.values()]
    return {
        "folders": folders,
        "states": states,
        "news_of_bin": news_of_bin,
        "reasons": {SKIPPED: "you have taken it off this computer"},
        "needs": list(dict.fromkeys(need for one, status in folders.items() for need in needs_of(one.top, status))),
        "usage": visit.device.space.last_known(
            visit.grid, (states, [status.files for status in folders.values() if not status.waiting])
        ),
    }


@pages("POST", "login")
async def switch_login(visit: Visit) -> web.Response:
    login.start_at_login(visit.device.home, is_on=bool(visit["on"]))
    if visit["on"]:
        return visit.go("", "Tenfold now starts when you log in. To see this page again, open Tenfold from your menu.")
    return visit.go("", "Tenfold no longer starts when you log in.")


@pages("GET", "quit")
async def ask_to_quit(visit: Visit) -> web.Response:
    return _quit_page(visit, await _unsaved(visit, others=visit.device.changes))


async def _unsaved(visit: Visit, *, others: int) -> str:
    """A warning, if one is due. `others` is how many other requests are changing something."""
    warnings = ["An upload or another change is still under way, and would be left unfinished."] * bool(others)
    for folder in list(visit.device.folders.values()):
        status = await asyncio.to_thread(folder.status, scanning=True)
        if status.state is not State.SYNCED or status.kept_out:
            return " ".join([*warnings, f"Not all that is in {folder.top} is known to be saved to Tenfold yet."])
    return " ".join(warnings)


def _quit_page(visit: Visit, warning: str) -> web.Response:
    effect = f"{warning} Nothing is synced until you start it again. Your files stay where they are.".strip()
    action = link("quit", warned=bool(warning))
    return visit.page("ask", question="Quit Tenfold?", effect=effect, answer="Quit", action=action, back="./")


@pages("POST", "quit")
async def end(visit: Visit) -> web.Response:
    if not visit["warned"] and (warning := await _unsaved(visit, others=visit.device.changes - 1)):
        return _quit_page(visit, warning)
    visit.device.stop.set()
    return web.Response(text="Tenfold has stopped. You can close this page.\n")
