"""What the keeper's commands leave to be passed on: rosters, and servers' invitations."""

import re
import textwrap
from pathlib import Path

from tenfold.config.cooperative import Cooperative
from tenfold.config.keys import ROSTER_FILE
from tenfold.config.private import make_folder, write_private


def say_signed(cooperative: Cooperative) -> None:
    path = cooperative.path / ROSTER_FILE
    print(f"Signed roster {cooperative.roster.serial}. It takes effect when you copy {path}")
    print("to any member's device and run 'tenfold publish' on it.")


def write_invitation(cooperative: Cooperative, name: str) -> Path:
    make_folder(folder := cooperative.path / "invitations", 0o700)
    stem = re.sub(r"[^\w-]", "_", name)
    if stem != name:
        stem += "." + cooperative.server(name).key[:4].hex()
    code = cooperative.server_invitation(name).code()
    write_private(path := folder / f"{stem}.txt", textwrap.fill(code, 100).encode() + b"\n")
    return path
