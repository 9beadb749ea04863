"""A keeper's or a trustee's key on disk, plain or under a passphrase.

libsodium does the work: Argon2id stretches the passphrase, and a secret box seals the seed.
"""

import functools
import getpass
import os
import sys
import unicodedata
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox

from tenfold.config.records import damaged, read_record, write_record
from tenfold.config.text import read_text
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.crypto import Signer
from tenfold.protocol.membership.roster import Key

PASSPHRASE_FILE = "TENFOLD_PASSPHRASE_FILE"
LEAST_LETTERS = 12


class _Sealed(msgspec.Struct, frozen=True):
    salt: Annotated[bytes, msgspec.Meta(min_length=argon2id.SALTBYTES, max_length=argon2id.SALTBYTES)]
    passes: Annotated[int, msgspec.Meta(ge=1, le=16)]
    memory_bytes: Annotated[int, msgspec.Meta(ge=argon2id.MEMLIMIT_MIN, le=argon2id.MEMLIMIT_SENSITIVE)]
    box: bytes


class _Record(msgspec.Struct, omit_defaults=True):
    seed: Key | None = None
    sealed: _Sealed | None = None
    cooperative: Key | None = None


class KeyFile(NamedTuple):
    signer: Signer
    cooperative: bytes | None = None
    """For a keeper who is not the first, the first one's key."""


def read_key(path: Path) -> KeyFile:
    record = read_record(path, _Record)
    if not (seed := _unsealed(path, record.sealed) if record.sealed else record.seed):
        raise damaged(path, "it has no key")
    return KeyFile(Signer(seed), record.cooperative)


def is_sealed(path: Path) -> bool:
    return read_record(path, _Record).sealed is not None


def write_key(path: Path, key: KeyFile, passphrase: str = "") -> None:
    if not passphrase:
        return write_record(path, _Record(key.signer.seed, cooperative=key.cooperative))
    costs = os.urandom(argon2id.SALTBYTES), argon2id.OPSLIMIT_MODERATE, argon2id.MEMLIMIT_MODERATE
    box = bytes(_box(passphrase, *costs).encrypt(key.signer.seed))
    write_record(path, _Record(sealed=_Sealed(*costs, box), cooperative=key.cooperative))


def new_passphrase(file: Path | None = None) -> str:
    passphrase = _ask("New passphrase: ", file)
    if len(passphrase) < LEAST_LETTERS:
        raise BadInputError(f"a passphrase needs at least {LEAST_LETTERS} characters; take five or six random words")
    if not (file or os.environ.get(PASSPHRASE_FILE)) and _ask("Once more: ") != passphrase:
        raise BadInputError("the two passphrases differ; nothing was changed")
    return passphrase


@functools.cache
def _unsealed(path: Path, sealed: _Sealed) -> bytes:
    """Cached, so that a command asks once."""
    box = _box(_ask(f"Passphrase of {path}: "), sealed.salt, sealed.passes, sealed.memory_bytes)
    try:
        return box.decrypt(sealed.box)
    except CryptoError:
        raise RefusedError(f"that is not the passphrase of {path}") from None


def _box(passphrase: str, salt: bytes, passes: int, memory_bytes: int) -> SecretBox:
    text = unicodedata.normalize("NFKC", passphrase).encode()
    return SecretBox(argon2id.kdf(SecretBox.KEY_SIZE, text, salt, passes, memory_bytes))


def _ask(prompt: str, file: Path | None = None) -> str:
    if named := file or os.environ.get(PASSPHRASE_FILE):
        return read_text(Path(named)).rstrip("\r\n")
    try:
        if sys.stdin.isatty():
            return getpass.getpass(prompt)
    except EOFError:
        pass
    raise BadInputError(f"a passphrase is needed; type it at a terminal, or name a file with it in {PASSPHRASE_FILE}")
