"""Arguments that several commands share."""

import argparse
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from tenfold.config.device import default_home
from tenfold.errors import BadInputError

SERVER_FOLDER = "~/.tenfold-server"

T = TypeVar("T")


def folder(text: str) -> Path:
    return Path(text).expanduser().absolute()


def seconds(text: str) -> float:
    if not 0 <= (number := float(text)) < float("inf"):
        raise ValueError
    return number


def add_home(parser: argparse.ArgumentParser) -> None:
    """Adds `--home`, so that `arguments.home` is always a path."""
    parser.add_argument(
        "--home",
        type=folder,
        default=default_home().absolute(),
        metavar="FOLDER",
        help="this device's folder (default: $TENFOLD_HOME, or ~/.tenfold)",
    )


def checked(parse: Callable[[str], T]) -> Callable[[str], T]:
    """An argument type that keeps its own message, which argparse would replace with 'invalid value'."""

    def convert(text: str) -> T:
        try:
            return parse(text)
        except BadInputError as error:
            raise argparse.ArgumentTypeError(str(error)) from None

    return convert


class Verbs:
    """The second word of a command such as `tenfold grid up`. Each verb takes the same `--dir`."""

    def __init__(self, parser: argparse.ArgumentParser, meaning: str, default: str | None = None) -> None:
        self._verbs = parser.add_subparsers(metavar="VERB", required=True)
        self._help = f"{meaning} (default: {default})" if default else meaning
        self._default = default

    def add(self, name: str, run: Callable[[argparse.Namespace], object], summary: str) -> argparse.ArgumentParser:
        parser = self._verbs.add_parser(name, help=summary, description=summary)
        parser.add_argument(
            "--dir", type=folder, default=self._default, required=not self._default, metavar="FOLDER", help=self._help
        )
        parser.set_defaults(run=run)
        return parser
