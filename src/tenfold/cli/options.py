"""Arguments that several commands share."""

import argparse
import os
from pathlib import Path


def folder(text: str) -> Path:
    return Path(text).expanduser().absolute()


def add_home(parser: argparse.ArgumentParser) -> None:
    """Adds `--home`, so that `arguments.home` is always a path."""
    parser.add_argument(
        "--home",
        type=folder,
        default=os.environ.get("TENFOLD_HOME") or "~/.tenfold",
        metavar="FOLDER",
        help="this device's folder (default: $TENFOLD_HOME, or ~/.tenfold)",
    )
