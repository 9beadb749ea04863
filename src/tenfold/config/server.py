"""A server's own folder: keys, roster and settings. Its shares are elsewhere, in the data folder that these name."""

import os
import time
from pathlib import Path

import msgspec

from tenfold.config.invitations import Invitation
from tenfold.config.keys import KEYS_FILE, ROSTER_FILE, check_unused, create_keys, keep_roster, read_keys, read_roster
from tenfold.config.moves import read_book, write_moves
from tenfold.config.private import make_private_folder, remove_durably, write_private
from tenfold.config.records import write_record
from tenfold.config.settings import SETTINGS_FILE, Settings, format_settings, parse_settings, read_settings
from tenfold.errors import BadInputError, RefusedError, TenfoldError
from tenfold.format.deed import Role
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.envelope import Envelope
from tenfold.protocol.membership.lowerings import former_bytes
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry

NEVER_STARTED_FILE = "never-started"
"""Present until the first start. It is what tells a new server from an old one that has lost its disk."""
KEY_REPLACED = (
    "the roster lists a key for this server that it does not have; ask the keeper for its new invitation"
    " ('tenfold coop code --server', or else 'rekey'), give that to 'tenfold server rekey', and start the server again"
)
GRID_FILE = "grid.json"
"""At the top of a local grid's folder."""


class ServerFolder(msgspec.Struct, frozen=True):
    identity: Identity
    roster: Roster
    path: Path
    roster_raw: bytes
    settings: Settings

    @property
    def entry(self) -> ServerEntry:
        if entry := self.roster.by_key.get(self.identity.key):
            return entry
        raise BadInputError(f"{self.path / ROSTER_FILE} is older than this server's admission")

    @property
    def address(self) -> str:
        return self.settings.address or self.entry.address

    @property
    def local_entry(self) -> ServerEntry:
        """The server as this machine reaches it."""
        host, _, port = self.settings.listen.rpartition(":")
        host = "127.0.0.1" if host in ("0.0.0.0", "[::]") else host
        return msgspec.structs.replace(self.entry, address=f"{host}:{port}")

    @property
    def listed_bytes(self) -> int:
        """The size that limits growth."""
        return self.settings.disk_bytes or self.entry.capacity_bytes

    @property
    def disk_bytes(self) -> int:
        """The most that it stores. Earlier versions keep the room that a roster has lately taken."""
        former = former_bytes(Envelope.open(self.roster_raw).lowerings, self.identity.key, time.time())
        return self.settings.disk_bytes or max(self.entry.capacity_bytes, former or 0)

    @property
    def is_of_local_grid(self) -> bool:
        return (self.path.resolve().parent.parent / GRID_FILE).exists()

    @property
    def never_started(self) -> bool:
        return (self.path / NEVER_STARTED_FILE).exists()

    def has_key_under(self, roster: Roster) -> bool:
        return self.identity.signer_under(roster).key == roster.signing_key(self.identity.key)

    def book(self) -> AddressBook:
        """With the changes of address that its invitation had. The running server knows later ones."""
        return read_book(self.path, self.roster, self.roster_raw)

    def mark_started(self) -> None:
        remove_durably(self.path / NEVER_STARTED_FILE)

    def check_mounted(self) -> None:
        """Shares written to a bare mount point would fill the system's disk, and vanish under the next mount."""
        mount = self.settings.mount
        if mount and not os.path.ismount(mount):
            raise TenfoldError(
                f"no disk is mounted at {mount}; mount it, or correct 'mount' in {self.path / SETTINGS_FILE}"
            )
        data = self.settings.data
        if mount and not data.resolve().is_relative_to(mount.resolve()) and not (data.is_dir() and any(data.iterdir())):
            raise TenfoldError(
                f"the data folder {data} is empty, and is not on the disk at {mount}; "
                f"mount its own disk, or correct 'mount' in {self.path / SETTINGS_FILE}"
            )


def load_server(path: Path) -> ServerFolder:
    keys = read_keys(path, Role.SERVER)
    roster, raw = read_roster(path / ROSTER_FILE, keys.cooperative)
    return ServerFolder(keys.identity(), roster, path, raw, read_settings(path))


def create_server(path: Path, invitation: Invitation, values: dict[str, str]) -> None:
    """`values` are settings as a person would write them."""
    check_unused(path)
    text = format_settings(values)
    data = parse_settings(text, path / SETTINGS_FILE).data.resolve()
    if path.resolve().is_relative_to(data):
        raise BadInputError(
            f"the keys must not be inside the data folder {data}; give the shares a folder of their own"
        )
    if data.exists() and any(data.iterdir()):
        raise BadInputError(f"the data folder {data} is not empty; name a new folder, such as {data / 'tenfold'}")
    make_private_folder(path)
    make_private_folder(data)
    write_private(path / SETTINGS_FILE, text.encode())
    write_private(path / NEVER_STARTED_FILE, b"")
    if invitation.moves:
        write_moves(path, invitation.moves)
    create_keys(path, invitation.keys, invitation.roster)


def rekey_server(path: Path, invitation: Invitation) -> None:
    """Puts a new invitation's key in the place of all that the server had. Its data and settings stay."""
    held, new = read_keys(path, Role.SERVER), invitation.keys
    if (held.cooperative, held.identity().key) != (new.cooperative, new.identity().key):
        raise BadInputError("that invitation is another server's")
    keep_roster(path, Roster.verify(invitation.roster, new.cooperative), invitation.roster)
    identity, (roster, _) = new.identity(), read_roster(path / ROSTER_FILE, new.cooperative)
    if new.seed == held.seed or roster.signing_key(identity.key) != identity.signer.key:
        raise RefusedError("that invitation has no new key in it, or not the one in this server's roster")
    write_record(path / KEYS_FILE, new)


def mount_point_of(path: Path) -> Path | None:
    """Where the disk of this path is mounted, unless it is the system's own."""
    path = path.resolve()
    return next((folder for folder in (path, *path.parents)[:-1] if os.path.ismount(folder)), None)
