"""Who may use the pages, and what a browser may do with them.

Other users of the machine can reach the port, and any site can have the member's browser send requests to it. So each
address starts with a secret. It is no cookie, because a browser sends those to every port of a host. Should the secret
get out, a site still cannot use it: its own name would be in `Host` or in `Origin`.
"""

import hmac

from aiohttp import web
from aiohttp.typedefs import Handler

_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
    " img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'",
    "Referrer-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_REFUSAL = "This is not Tenfold's address. Open Tenfold from your menu, or run 'tenfold app'.\n"


def around(pages: web.Application, host: str, secret: str) -> web.Application:
    origin, prefix = f"http://{host}", f"/{secret}/"

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        has_secret = hmac.compare_digest(request.raw_path[: len(prefix)].encode(errors="replace"), prefix.encode())
        unnamed = origin if request.method == "GET" else None  # Following a link names no origin.
        if not (
            has_secret and request.headers.get("Host") == host and request.headers.get("Origin", unnamed) == origin
        ):
            return web.Response(status=403, text=_REFUSAL)
        return await handler(request)

    async def restrict(request: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(_HEADERS)

    outer = web.Application(middlewares=[check])
    outer.on_response_prepare.append(restrict)
    outer.add_subapp(prefix, pages)
    return outer
