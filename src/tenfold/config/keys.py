"""What devices and servers both keep: their keys, and the newest roster that they have seen."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from tenfold.config.private import locked, make_private_folder, write_private
from tenfold.config.records import damaged, has_checksum, read_record, write_record
from tenfold.config.text import read_bounded
from tenfold.errors import BadInputError
from tenfold.format.crypto import KEY_BYTES, Signer, tagged_hash
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.envelope import Envelope
from tenfold.protocol.membership.roster import Identity, Key, Roster

KEYS_FILE = "keys.json"
ROSTER_FILE = "roster"

_HOW_TO_JOIN = {
    Role.MEMBER: "is not a device folder; name one with --home or TENFOLD_HOME, or make one with 'tenfold join'",
    Role.SERVER: "is not a server's folder; name one with --dir, or make one with 'tenfold server join'",
}


class Keys(msgspec.Struct, frozen=True, omit_defaults=True):
    cooperative: Key
    seed: Key
    admission: bytes
    secret: bytes = b""
    """Made by a member on joining, and by a server at its first start. No keeper knows it, as they do the seed."""
    device_seed: bytes = b""
    """From the cooperative, for the devices that a member still has after losing one."""
    badge: bytes = b""
    """A member's name, as the cooperative has signed it. Codes from before 0.6.0 have none."""
    keeper: bytes = b""
    """Who signed the pass, if not the first keeper."""
    former_seeds: tuple[bytes, ...] = ()
    """The member's earlier device keys, as far as they are known."""
    lists_seed: bytes = b""
    """The device key with which the member last took their caps back. See `client/api/rekeying.py`."""

    @property
    def lists_secret(self) -> bytes:
        """The lists of the member's aliases and trashes follow from it."""
        return tagged_hash("lists", self.secret + self.lists_seed) if self.lists_seed else self.secret

    @property
    def former_lists_secrets(self) -> tuple[bytes, ...]:
        """Those that the member may have had before, newest first."""
        seeds = [seed for seed in (*reversed(self.former_seeds), b"") if self.lists_seed not in (seed, b"")]
        return tuple(msgspec.structs.replace(self, lists_seed=seed).lists_secret for seed in seeds)

    def identity(self) -> Identity:
        device = Signer(self.device_seed) if self.device_seed else None
        own = Signer(tagged_hash("own-key", self.secret)) if self.secret else None
        return Identity(Signer(self.seed), Pass.parse(self.admission), device, self.badge, own)

    def rekeyed(self, new: "Keys") -> "Keys":
        """These keys, with the device key and the pass from the cooperative's new code."""
        if Pass.parse(new.admission).key != Pass.parse(self.admission).key:
            raise BadInputError("the new key is another member's")
        if not new.device_seed:
            raise BadInputError("that code has no new key in it; the cooperative makes one with 'tenfold coop rekey'")
        former = dict.fromkeys([*self.former_seeds, self.device_seed, *new.former_seeds])
        return msgspec.structs.replace(
            self,
            former_seeds=tuple(seed for seed in former if seed not in (b"", new.device_seed)),
            admission=new.admission,
            keeper=new.keeper,
            device_seed=new.device_seed,
            badge=new.badge or self.badge,
        )

    def __repr__(self) -> str:
        return "<Keys>"


def check_unused(folder: Path) -> None:
    if (folder / KEYS_FILE).exists():
        raise BadInputError(f"{folder} has already joined a cooperative; its keys were left as they are")


def create_keys(folder: Path, keys: Keys, roster_raw: bytes) -> None:
    """The keys go last: a folder without them is unfinished, and can be made again."""
    make_private_folder(folder)
    with locked(folder):
        check_unused(folder)
        write_private(folder / ROSTER_FILE, roster_raw)
        write_record(folder / KEYS_FILE, keys)


def read_keys(folder: Path, role: Role) -> Keys:
    try:
        keys = read_record(folder / KEYS_FILE, Keys)
        admission = Pass.parse(keys.admission)
        if not has_checksum(folder / KEYS_FILE):
            _check_parts(keys, admission)
    except (FileNotFoundError, NotADirectoryError):
        raise BadInputError(f"{folder} {_HOW_TO_JOIN[role]}") from None
    except Refusal as refusal:
        raise damaged(folder / KEYS_FILE, refusal.detail) from None
    if admission.role != role:
        raise BadInputError(f"{folder} {_HOW_TO_JOIN[role]}")
    return keys


def _check_parts(keys: Keys, admission: Pass) -> None:
    """The pass vouches for everything but the values of a member's secret and device key."""
    admission.verify(keys.keeper or keys.cooperative)
    if Signer(keys.seed).key != admission.key or not {len(keys.secret), len(keys.device_seed)} <= {0, KEY_BYTES}:
        raise Refusal(Reason.MALFORMED, "its keys do not belong together")


def add_checksum(folder: Path) -> None:
    """Gives a device's keys from before 0.3.0 their checksum, unless the folder is read-only."""
    with suppress(OSError, BadInputError):
        if not has_checksum(folder / KEYS_FILE):
            with locked(folder):
                write_record(folder / KEYS_FILE, read_keys(folder, Role.MEMBER))


def with_secret(folder: Path) -> Keys:
    """A server's keys, which get their secret here. It can run without, so a full disk only puts that off."""
    if not read_keys(folder, Role.SERVER).secret:
        with suppress(OSError), locked(folder):
            keys = read_keys(folder, Role.SERVER)
            write_record(folder / KEYS_FILE, msgspec.structs.replace(keys, secret=keys.secret or os.urandom(KEY_BYTES)))
    return read_keys(folder, Role.SERVER)


def add_badge(folder: Path, new: Keys) -> bool:
    """Whether the folder is this member's, and has got the badge that it lacked."""
    with suppress(BadInputError):
        if new.badge and not (keys := read_keys(folder, Role.MEMBER)).badge and keys.seed == new.seed:
            write_record(folder / KEYS_FILE, msgspec.structs.replace(keys, badge=new.badge))
            return True
    return False


def read_roster(path: Path, cooperative_key: bytes) -> tuple[Roster, bytes]:
    """A roster file, decoded and as it was signed."""
    raw = read_bounded(path)
    try:
        return Roster.verify(raw, cooperative_key), raw
    except Refusal as refusal:
        raise BadInputError(f"{path} is not a usable roster of this cooperative: {refusal.detail}") from None


def keep_roster(folder: Path, roster: Roster, raw: bytes) -> None:
    """Stores a verified roster, if it continues the one in the folder."""
    with locked(folder):
        try:
            held = Roster.verify(kept := read_bounded(folder / ROSTER_FILE), roster.cooperative)
            brings_quotas = Envelope.open(raw).quotas not in (b"", Envelope.open(kept).quotas)
            if (held.serial >= roster.serial and not brings_quotas) or not roster.continues(held):
                return
        except FileNotFoundError:
            pass
        except Refusal as refusal:  # Any true roster is better than a damaged one.
            if refusal.reason == Reason.UNKNOWN_FORMAT:
                return
        write_private(folder / ROSTER_FILE, raw)
