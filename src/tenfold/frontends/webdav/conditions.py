"""The parts of an `If` header that WsgiDAV passes over: those that name a URL, and those about a missing file."""

from http import HTTPStatus
from urllib.parse import quote, unquote, urlsplit
from wsgiref.types import WSGIEnvironment

from wsgidav.util import parse_if_header_dict, parse_if_match_header

from tenfold.frontends.webdav.errors import failure
from tenfold.frontends.webdav.resource import Served
from tenfold.frontends.webdav.uploads import key_of

Condition = tuple[bool, str, str]
"""Whether it must be true or false, "entity" or "locktoken", and the value."""


def check_if_header(provider: Served, environ: WSGIEnvironment) -> None:
    """Of the lists that are given for each URL, one must hold."""
    parse_if_header_dict(environ)
    lists: dict[str, list[list[Condition]]] = environ["wsgidav.conditions.if"] or {}
    for tag, choices in lists.items():
        path = environ["PATH_INFO"] if tag == "*" else _path_of(tag)
        found = provider.get_resource_inst(path, environ)
        if tag == "*" and found:
            continue
        key, locks = key_of(path), provider.lock_manager
        # A new name is added under its directory's lock, whatever the depth of that.
        urls = [quote("/" + "/".join(names)) for names in ([key] if found else [key, key[:-1]])]
        true = {("locktoken", lock["token"]) for url in urls for lock in locks.get_indirect_url_lock_list(url)}
        true |= {("entity", found.get_etag())} if found else set()
        if not any(all(((kind, value) in true) == wanted for wanted, kind, value in choice) for choice in choices):
            raise failure(HTTPStatus.PRECONDITION_FAILED, "the condition in the If header does not hold")


def etags_named(environ: WSGIEnvironment) -> set[str]:
    """Those that the request says that something has, in `If-Match` or in any list of `If`."""
    lists: dict[str, list[list[Condition]]] = environ["wsgidav.conditions.if"] or {}
    conditions = (condition for choices in lists.values() for choice in choices for condition in choice)
    named = {value for wanted, kind, value in conditions if wanted and kind == "entity"}
    return (named | set(parse_if_match_header(environ.get("HTTP_IF_MATCH", "")))) - {""}


def _path_of(url: str) -> str:
    try:
        path = unquote(urlsplit(url, allow_fragments=False).path, "latin-1").encode("latin-1").decode()
    except ValueError:
        path = "\0"
    if "\0" in path:
        raise failure(HTTPStatus.BAD_REQUEST, "the If header has a malformed URL")
    return path
