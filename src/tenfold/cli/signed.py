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


def invitation_path(cooperative: Cooperative, name: str) -> Path:
    stem = re.sub(r"[^\w-]", "_", name)
    if stem != name:
        stem += "." + cooperative.server(name).key[:4].hex()
    return cooperative.path / "invitations" / f"{stem}.txt"


def write_invitation(cooperative: Cooperative, name: str) -> Path:
    path, code = invitation_path(cooperative, name), cooperative.server_invitation(name).code()
    make_folder(path.parent, 0o700)
    write_private(path, textwrap.fill(code, 100).encode() + b"\n")
    return path
