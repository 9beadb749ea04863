"""Arguments that several commands share."""

import argparse
from pathlib import Path

from tenfold.folders.device import default_home


def folder(text: str) -> Path:
    return Path(text).expanduser().absolute()


def add_home(parser: argparse.ArgumentParser) -> None:
    """Adds `--home`, so that `arguments.home` is always a path."""
    parser.add_argument(
        "--home",
        type=folder,
        default=default_home().absolute(),
        metavar="FOLDER",
        help="this device's folder (default: $TENFOLD_HOME, or ~/.tenfold)",
    )
