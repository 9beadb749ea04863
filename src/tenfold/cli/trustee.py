"""`tenfold trustee`, for the five people of whom three approve large changes, or replace the keeper."""

import argparse
import sys
from contextlib import redirect_stdout
from datetime import UTC, datetime

from tenfold.cli.options import Verbs, checked
from tenfold.cli.passphrase import add_passphrase_option, add_passphrase_verb, chosen_passphrase
from tenfold.cli.table import print_table
from tenfold.config.text import parse_name
from tenfold.config.trustees import (
    KEY_FILE,
    Request,
    code_of,
    create_trustee,
    fingerprint,
    read_to_sign,
    sign_approval,
    sign_succession,
    trustee_in,
)
from tenfold.errors import BadInputError, RefusedError
from tenfold.protocol.membership.keepers import Succession


def add_trustee(parser: argparse.ArgumentParser) -> None:
    verbs = Verbs(parser, "the trustee's folder, which holds their key", default="~/.tenfold-trustee")
    new = verbs.add("new", _new, "make a trustee's key, and print the code by which the keeper names them")
    new.add_argument("name", type=checked(parse_name), metavar="NAME")
    add_passphrase_option(new)
    verbs.add("code", _code, "print that code again")
    sign = verbs.add("sign", _sign, "show a succession or a keeper's request, and with its fingerprint sign it")
    sign.add_argument("asked", metavar="CODE", help="the succession or the request, or its file")
    sign.add_argument("--fingerprint", help="as its sender has read it out to you")
    add_passphrase_verb(verbs, KEY_FILE)


def _new(arguments: argparse.Namespace) -> None:
    create_trustee(arguments.dir, arguments.name, chosen_passphrase(arguments))
    _code(arguments)
    print(f"Send the keeper this code, which is no secret. Keep {arguments.dir} safe, and a copy.", file=sys.stderr)


def _code(arguments: argparse.Namespace) -> None:
    print(code_of(trustee := trustee_in(arguments.dir)))
    print(f"The fingerprint of {trustee.name} is {fingerprint(trustee.key)}.", file=sys.stderr)


def _sign(arguments: argparse.Namespace) -> None:
    trustee, asked = trustee_in(arguments.dir), read_to_sign(arguments.asked)
    kind, asker = ("succession", "new keeper") if isinstance(asked, Succession) else ("request", "keeper")
    with redirect_stdout(sys.stderr):
        if isinstance(asked, Succession):
            print_succession(asked)
        else:
            _print_request(asked)
    if not arguments.fingerprint:
        raise BadInputError(
            f"nothing was signed. If you agree, have the {asker} read its fingerprint out to you, in person or by"
            " voice, and give that with --fingerprint"
        )
    if _letters(arguments.fingerprint) != _letters(fingerprint(asked.digest)):
        raise RefusedError(f"nothing was signed: this {kind} has another fingerprint, so it may be someone else's")
    if isinstance(asked, Succession):
        print(code_of(sign_succession(arguments.dir, asked)))
    else:
        print(code_of(sign_approval(arguments.dir, asked.approval)))
    print(f"Signed as {trustee.name}. Send the {asker} this code.", file=sys.stderr)


def _print_request(request: Request) -> None:
    approval = request.approval
    print_table(
        [
            ("Cooperative", fingerprint(approval.cooperative)),
            ("Roster", approval.serial),
            ("Servers", f"{approval.servers}, retired ones included"),
            ("Groups", 1 << approval.bits),
            *(("Change", change) for change in request.changes),
        ]
    )


def _letters(text: str) -> str:
    return "".join(filter(str.isalnum, text.lower()))


def print_succession(succession: Succession) -> None:
    stolen_at_s = succession.stolen_at_s
    since = datetime.fromtimestamp(stolen_at_s or 0, UTC).isoformat()
    print_table(
        [
            ("Cooperative", fingerprint(succession.cooperative)),
            ("Term", succession.term),
            ("From roster", succession.base[0] if succession.base else "none"),
            ("Former key", "not stolen" if stolen_at_s is None else f"stolen at {since} or later"),
            *(("Trustee", f"{fingerprint(one.key)} {one.name}") for one in succession.trustees),
        ]
    )
