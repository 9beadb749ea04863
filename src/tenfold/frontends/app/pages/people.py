"""Sharing with named people: adding and removing one, and taking in what they share. No cap is ever shown."""

from aiohttp import web

from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.unshare.outward_links import Choice, OutwardLinksError
from tenfold.client.directory.unshare.unsharing import OtherNamesError
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.client.sharing.shares import Received
from tenfold.errors import BadInputError, OutcomeUnknownError
from tenfold.frontends.app.rendering import marked, name_of
from tenfold.frontends.app.visit import Pages, Visit

pages = Pages()

LINKS: dict[str, Choice] = {"keep": "keep", "copy": "copy"}


async def offer_page(visit: Visit) -> web.Response:
    """Who has the place, and the form that adds someone."""
    entry, shares = await (place := visit.place).entry(), visit.grid.shares
    given = [one for one in await shares.given(place) if one.people or one.unfinished]
    return visit.page(
        "share",
        place=place,
        code="",
        is_directory=bool(entry.cap and entry.cap.directory),
        given=[(visit.grid.path(one.path), one) for one in given if one.is_in_reach],
        known=await shares.people(),
    )


@pages("POST", "share-with")
async def add(visit: Visit) -> web.Response:
    place, name, shares = visit.place, visit.typed("person").strip(), visit.grid.shares
    if not name:
        raise BadInputError("say who it is for; any name that you know them by will do")
    if visit["forget"]:
        await place.forget_history(moved=True)
    try:
        code = await shares.add(place, name, write=visit["may"] == "write", links=LINKS.get(visit["links"]))
    except FormerKeysError as error:
        return visit.page("share", place=place, code="", moved=error.paths)
    except OutcomeUnknownError as error:
        return _ask_about_links(visit, error)
    if code:
        return visit.page("person", person=name, code=code)
    may = "change" if visit["may"] == "write" else "only read"
    return visit.go("sharing", f"{name} can now {may} “{name_of(place)}”. It reaches them with no new code.")


@pages("POST", "person")
async def show_code(visit: Visit) -> web.Response:
    return visit.page("person", person=visit["person"], code=await visit.grid.shares.code(visit["person"]))


@pages("GET", "remove-person")
async def ask_to_remove(visit: Visit) -> web.Response:
    return visit.page("remove_person", place=visit.place, links=[], has_bare_cap=(await visit.place.row()).has_bare_cap)


@pages("POST", "remove-person")
async def remove(visit: Visit) -> web.Response:
    place, name = visit.place, visit["person"]
    try:
        await visit.grid.shares.remove(place, name, links=LINKS.get(visit["links"]))
    except OutcomeUnknownError as error:
        return _ask_about_links(visit, error)
    return visit.go("sharing", f"{name} can read nothing new in “{name_of(place)}”, and change nothing.")


@pages("GET", "forget-person")
async def ask_to_forget(visit: Visit) -> web.Response:
    return visit.page("forget_person")


@pages("POST", "forget-person")
async def forget(visit: Visit) -> web.Response:
    await visit.grid.shares.forget(name := visit["person"])
    return visit.go("sharing", f"Nothing is shared with {name} any more, and their code has ended.")


async def accept(visit: Visit) -> web.Response:
    received = await visit.grid.shares.accept(visit["code"])
    if not received:
        return visit.go("sharing", "Nothing is shared under this code now. What they share later will appear here.")
    names = [await _put_among_files(visit, one, visit["name"].strip() * (not received[1:])) for one in received]
    return visit.go("files", f"{', '.join(f'“{name}”' for name in names)} is now among your files.", at=f"{HOME}:")


@pages("POST", "take-share")
async def take(visit: Visit) -> web.Response:
    for share in await visit.grid.shares.received():
        if share.alias == visit["alias"]:
            name = await _put_among_files(visit, share, "")
            return visit.go("files", f"“{name}” is now among your files.", at=f"{HOME}:")
    raise BadInputError("that is no longer shared with you")


async def _put_among_files(visit: Visit, share: Received, wanted: str) -> str:
    """As a link in the member's own top directory, where it follows the share's keys. Returns its name."""
    home, source = visit.grid.path(f"{HOME}:"), visit.grid.path(f"{share.alias}:")
    cap, name = (await source.entry()).cap, visit.new_name() if wanted else share.alias
    for link in await home.entries():
        if link.grant and (await (home / link.name).entry()).cap == cap:
            return link.name
    if await (home / name).find():
        name = marked(name, f"from {share.owner}".replace("/", " "))
    await (home / name).link(source)
    return name


def _ask_about_links(visit: Visit, error: OutcomeUnknownError) -> web.Response:
    """The share has been through some of its move to fresh keys by now, so its pin no longer holds."""
    cause = error.__cause__
    while isinstance(cause, OutcomeUnknownError):
        cause = cause.__cause__
    if not isinstance(cause, OutwardLinksError | OtherNamesError):
        raise error
    place, may_keep = visit.grid.path(str(visit.place)), isinstance(cause, OutwardLinksError)
    return visit.page("remove_person", place=place, links=cause.paths, may_keep=may_keep)
