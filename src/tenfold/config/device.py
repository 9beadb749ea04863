"""A member's device folder."""

import os
from pathlib import Path

import msgspec

from tenfold.config.keys import ROSTER_FILE, Keys, create_keys, read_keys, read_roster
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.deed import Role
from tenfold.protocol.membership.roster import Identity, Roster


class Device(msgspec.Struct, frozen=True):
    identity: Identity
    roster: Roster
    path: Path
    roster_raw: bytes
    keys: Keys
    """`keys.secret` is the same on all of a member's devices, and known to nobody else."""


def default_home() -> Path:
    return Path(os.environ.get("TENFOLD_HOME") or "~/.tenfold").expanduser()


def load_device(home: str | os.PathLike[str] | None = None) -> Device:
    path = Path(home or default_home()).expanduser().absolute()
    keys = read_keys(path, Role.MEMBER)
    roster, raw = read_roster(path / ROSTER_FILE, keys.cooperative)
    return Device(keys.identity(), roster, path, raw, keys)


def create_device(home: Path, keys: Keys, roster_raw: bytes) -> None:
    """Keys from an invitation get a secret here. Those from a recovery code already have it."""
    create_keys(home, msgspec.structs.replace(keys, secret=keys.secret or os.urandom(KEY_BYTES)), roster_raw)
