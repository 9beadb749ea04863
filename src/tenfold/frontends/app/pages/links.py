"""Links that open in a browser. Pages name one by its id, and its address is only ever in the body of an answer."""

import segno
from aiohttp import web

from tenfold.client.history.former_keys import FormerKeysError
from tenfold.config.units import parse_size
from tenfold.errors import BadInputError
from tenfold.frontends.app.visit import Pages, Visit

pages = Pages()


@pages("GET", "links")
async def listing(visit: Visit) -> web.Response:
    return visit.page("links", part=visit.part((await visit.grid.links.listed())[::-1], lambda link: link.path))


@pages("GET", "send")
async def offer(visit: Visit) -> web.Response:
    return visit.page("send", place=visit.place)


@pages("POST", "send")
async def create(visit: Visit) -> web.Response:
    if not visit["days"].isdecimal() or len(visit["days"]) > 6:
        raise BadInputError("say for how many whole days the link is to work")
    most_bytes = parse_size(visit["bytes"]) if visit["bytes"].strip() else None
    try:
        link = await visit.grid.links.create(
            visit.place, days=int(visit["days"]), most_bytes=most_bytes, follow=visit["opens"] == "follow"
        )
    except FormerKeysError:
        raise BadInputError("its past leads to files that are now elsewhere, so send it as it is now") from None
    return visit.go("link", id=link.id)


@pages("GET", "link")
async def show(visit: Visit) -> web.Response:
    link = await visit.grid.links.get(visit["id"])
    picture = segno.make_qr(link.address, error="m").svg_data_uri(scale=5, light="white") if link.address else ""
    return visit.page("link", one=link, picture=picture)


@pages("GET", "revoke")
async def ask_to_revoke(visit: Visit) -> web.Response:
    return visit.page("revoke", one=await visit.grid.links.get(visit["id"]))


@pages("POST", "revoke")
async def revoke(visit: Visit) -> web.Response:
    await visit.grid.links.revoke(visit["id"])
    return visit.go("links", "The link no longer opens.")
