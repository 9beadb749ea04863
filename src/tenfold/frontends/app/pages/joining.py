"""Joining, and keeping the recovery code."""

from aiohttp import web

from tenfold.client.api.joining import UsedInvitationError, join, recovery_code
from tenfold.config.invitations import Invitation
from tenfold.errors import BadInputError, ConflictError, TenfoldError
from tenfold.format.deed import Role
from tenfold.frontends.app.pages.files import attachment
from tenfold.frontends.app.rendering import explained, link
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
    await device.connect()
    if not await device.finish_joining(anew=bool(visit["anew"])):
        return visit.go("used")
    return visit.go("recovery", "You have joined.")


@pages("GET", "used")
async def ask_about_other(visit: Visit) -> web.Response:
    if await visit.device.finish_joining():
        return visit.go("")
    return visit.page(
        "ask",
        question="Your invitation has been used on another computer",
        effect="This computer cannot open the files of that one. To get them here, join again with the recovery code"
        " that the other computer shows. Otherwise the two never see each other's files.",
        answer="Join with my recovery code",
        action=link("leave"),
        other=(link("used"), "Go on without those files"),
        back="./",
    )


@pages("POST", "used")
async def begin_anew(visit: Visit) -> web.Response:
    await visit.device.finish_joining(anew=True)
    return visit.go("recovery", "You have joined.")


@pages("POST", "leave")
async def leave(visit: Visit) -> web.Response:
    if await visit.device.finish_joining():
        raise BadInputError("this computer has files of its own by now, so it keeps its keys")
    await visit.device.leave()
    return visit.go("join")


@pages("GET", "recovery")
async def show_code(visit: Visit) -> web.Response:
    return visit.page("recovery", code=await _code(visit))


@pages("GET", "recovery-file")
async def download_code(visit: Visit) -> web.Response:
    code = await _code(visit)
    return web.Response(body=f"{code}\n".encode(), headers=attachment("Tenfold recovery code.txt"))


async def _code(visit: Visit) -> str:
    """Until joining is finished, it may turn out to open nothing."""
    if not (visit.device.folders or await visit.device.finish_joining()):
        raise ConflictError("your invitation has been used on another computer; see Status")
    return recovery_code(visit.device.home)


@pages("POST", "recovery")
async def note_saved(visit: Visit) -> web.Response:
    visit.device.settings.has_saved_code = True
    visit.device.save()
    return visit.go("" if visit.device.folders else "add-folder")
