"""Joining, and keeping the recovery code."""

from aiohttp import web

from tenfold.client.api.joining import UsedInvitationError, begin_as_member, join, recovery_code
from tenfold.config.invitations import Invitation
from tenfold.errors import TenfoldError
from tenfold.format.deed import Role
from tenfold.frontends.app.pages.files import attachment
from tenfold.frontends.app.rendering import explained
from tenfold.frontends.app.visit import Pages, Visit

pages = Pages()


@pages("GET", "join")
async def welcome(visit: Visit) -> web.Response:
    return visit.page("join", cause="", is_used=False)


@pages("POST", "join")
async def take_code(visit: Visit) -> web.StreamResponse:
    device = visit.device
    try:
        invitation = Invitation.parse(visit["code"], Role.MEMBER)
        await join(device.home, invitation, anew=bool(visit["anew"]))
    except TenfoldError as error:
        return visit.page("join", status=400, cause=explained(error), is_used=isinstance(error, UsedInvitationError))
    if invitation.keys.secret:
        return await note_saved(visit)
    await begin_as_member(device.home)
    return visit.go("recovery", "You have joined.")


@pages("GET", "recovery")
async def show_code(visit: Visit) -> web.Response:
    return visit.page("recovery", code=recovery_code(visit.device.home))


@pages("GET", "recovery-file")
async def download_code(visit: Visit) -> web.Response:
    code = recovery_code(visit.device.home)
    return web.Response(body=f"{code}\n".encode(), headers=attachment("Tenfold recovery code.txt"))


@pages("POST", "recovery")
async def note_saved(visit: Visit) -> web.Response:
    visit.device.settings.has_saved_code = True
    visit.device.save()
    return visit.go("" if visit.device.folders else "add-folder")
