"""The folder of someone who asks to become the keeper. Once they have taken over, it is a cooperative's folder."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.config.cooperative import KEY_FILE, MEMBERS_FILE
from tenfold.config.key_file import KeyFile, read_key, write_key
from tenfold.config.keys import read_roster
from tenfold.config.members import Member, write_members
from tenfold.config.private import locked, make_private_folder, write_private
from tenfold.config.records import damaged
from tenfold.config.text import read_bounded
from tenfold.config.trustees import code_of, read_code
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.crypto import KEY_BYTES, Signer
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.keepers import (
    MAX_SIGNATURES,
    MAX_SUCCESSIONS,
    NO_TERM,
    QUORUM,
    Succession,
    Successions,
    Trustee,
    base_digest,
    follows,
)
from tenfold.protocol.membership.roster import cooperative_of

SUCCESSION_FILE = "succession.txt"
BASE_FILE = "base-roster"


class Proposal(NamedTuple):
    signer: Signer
    succession: Succession
    base: AddressBook

    @property
    def is_trusting(self) -> bool:
        """Whether all that the former key has signed is its keeper's own doing."""
        return self.succession.stolen_at_s is None

    def completed(self, signed: Mapping[str, Succession]) -> Successions:
        """The first roster's successions, given the trustees' signed copies by where each came from."""
        signatures: dict[bytes, bytes] = {}
        for source, one in signed.items():
            if one.digest != self.succession.digest:
                raise RefusedError(f"nothing was changed: {source} is for another succession than this folder's")
            if not one.signatures or len(one.signers) < len(one.signatures):
                raise RefusedError(f"nothing was changed: {source} has no valid signature")
            signatures |= one.signatures
        if len(signatures) > MAX_SIGNATURES:
            raise BadInputError(f"a succession has room for {MAX_SIGNATURES} signatures")
        succession, earlier = (
            replace(self.succession, signatures=tuple(signatures.items())),
            self.base.roster.successions,
        )
        if not follows(succession, earlier[-1:]):
            lacking = ", ".join(one.name for one in earlier[-1].trustees if one.key not in signatures)
            raise RefusedError(f"nothing was changed: {QUORUM} trustees must sign, and these have not: {lacking}")
        return (*earlier, succession)


def propose(
    path: Path,
    roster_file: Path,
    *,
    term: int | None,
    trustees: tuple[Trustee, ...],
    stolen_at_s: int | None,
    members: Sequence[Member],
    passphrase: str,
) -> Proposal:
    """Makes a new keeper's key. Without a term it takes the next, and without trustees the present ones."""
    file = read_bounded(roster_file)
    base = AddressBook(*read_roster(roster_file, cooperative_of(file)))
    roster, signer = base.roster, Signer(os.urandom(KEY_BYTES))
    if not roster.successions:
        raise RefusedError(f"roster {roster.serial} names no trustees, so nobody can sign a succession")
    term = roster.term + 1 if term is None else term
    if not roster.term < term < NO_TERM or len(roster.successions) >= MAX_SUCCESSIONS:
        raise BadInputError(f"a term is from {roster.term + 1} to {NO_TERM - 1}, and a grid has {MAX_SUCCESSIONS}")
    trustees = trustees or roster.successions[-1].trustees
    succession = Succession(roster.cooperative, term, signer.key, trustees, _name_of(base), stolen_at_s)
    make_private_folder(path)
    with locked(path):
        if (path / KEY_FILE).exists():
            raise BadInputError(f"{path} already holds a keeper's key, which was left as it is; name a new folder")
        write_private(path / BASE_FILE, file)
        write_private(path / SUCCESSION_FILE, code_of(succession).encode() + b"\n")
        write_members(path / MEMBERS_FILE, list(members))
        write_key(path / KEY_FILE, KeyFile(signer, roster.cooperative), passphrase)
    return Proposal(signer, succession, base)


def read_proposal(path: Path) -> Proposal:
    if not ((path / KEY_FILE).exists() and (path / SUCCESSION_FILE).exists()):
        raise BadInputError(f"{path} is not from 'tenfold coop propose'; name that folder with --dir")
    succession, signer = read_code(str(path / SUCCESSION_FILE), Succession), read_key(path / KEY_FILE).signer
    base = AddressBook(*read_roster(path / BASE_FILE, succession.cooperative))
    if (succession.keeper, succession.base) != (signer.key, _name_of(base)):
        raise damaged(path / SUCCESSION_FILE, "it is not for this folder's key and roster")
    return Proposal(signer, succession, base)


def _name_of(base: AddressBook) -> tuple[int, bytes]:
    return base.roster.serial, base_digest(base.roster_raw)
