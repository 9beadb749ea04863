"""A code on the command line: pasted, in a file, or on standard input."""

import argparse
import os
import sys
from collections.abc import Sequence
from pathlib import Path

from tenfold.config.codes import is_code
from tenfold.config.invitations import Invitation
from tenfold.config.text import decode_text, read_stream, read_text
from tenfold.errors import BadInputError
from tenfold.format.deed import Role


def add_code(parser: argparse.ArgumentParser) -> None:
    # The shell splits a code that was pasted with spaces in it.
    parser.add_argument("code", nargs="+", metavar="CODE", help="the code, a file that holds it, or - to read it")


def read_invitation(words: Sequence[str], role: Role) -> Invitation:
    return Invitation.parse(read_code(words), role)


def read_code(words: Sequence[str]) -> str:
    text = " ".join(words)
    if text == "-":
        if sys.stdin.isatty():
            print("Paste the code, then press Enter and Ctrl-D.", file=sys.stderr)
        text = decode_text(read_stream(sys.stdin.buffer, "standard input"), "standard input")
    elif os.path.exists(text):
        text = read_text(Path(text))
    elif not is_code(text):
        # It may be a code that lost its start, so it is not repeated.
        raise BadInputError("there is no file of that name, and it is not a code: those start with tenfold1code")
    return text
