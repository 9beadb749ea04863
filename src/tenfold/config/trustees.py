"""A trustee's folder, and the codes that trustees and keepers send each other. None of those codes is secret."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from tenfold.config.codes import decode_code, encode_code, is_code
from tenfold.config.key_file import KeyFile, read_key, write_key
from tenfold.config.private import locked, make_private_folder
from tenfold.config.records import read_record, write_record
from tenfold.config.text import parse_name, read_text
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.crypto import KEY_BYTES, Signer, tagged_hash
from tenfold.protocol.membership.approvals import Approval, Consent
from tenfold.protocol.membership.keepers import MAX_SUCCESSIONS, NO_TERM, TRUSTEES, Succession, Trustee

KEY_FILE = "trustee-key.json"
NOTES_FILE = "trustee.json"


class Request(msgspec.Struct, frozen=True, array_like=True):
    """What a keeper asks the trustees to approve."""

    approval: Approval
    changes: tuple[str, ...]
    """In the keeper's words, the servers that have changed since the last approval."""

    @property
    def digest(self) -> bytes:
        return tagged_hash("approval-request", msgspec.msgpack.encode(self))


T = TypeVar("T", Trustee, Succession, Request, Consent)


class _Notes(msgspec.Struct):
    trustee: Trustee
    signed: list[Succession] = []


def code_of(value: Trustee | Succession | Request | Consent) -> str:
    return encode_code(msgspec.msgpack.encode(value))


def read_code(text: str, kind: type[T]) -> T:
    """`text` is the code, or names a file that has it."""
    source, payload = _payload(text)
    if value := _decoded(payload, kind):
        return value
    raise BadInputError(f"{source} is not the code of a {kind.__name__.lower()}, or a file with one")


def read_to_sign(text: str) -> Succession | Request:
    source, payload = _payload(text)
    if value := _decoded(payload, Succession) or _decoded(payload, Request):
        return value
    raise BadInputError(f"{source} is not the code of a succession or a request, or a file with one")


def _payload(text: str) -> tuple[str, bytes]:
    source, text = (text, read_text(Path(text))) if os.path.exists(text) else ("that", text)
    return source, decode_code(text) if is_code(text) else b""


def _decoded(payload: bytes, kind: type[T]) -> T | None:
    """None too if it has text that is not safe to show."""
    try:
        value = msgspec.msgpack.decode(payload, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    if isinstance(value, Request) and not all(map(str.isprintable, value.changes)):
        return None
    trustees = value.trustees if isinstance(value, Succession) else [value] if isinstance(value, Trustee) else []
    return value if all(parse_name(one.name) == one.name for one in trustees) else None


def read_trustees(texts: Sequence[str]) -> tuple[Trustee, ...]:
    if len(texts) != TRUSTEES:
        raise BadInputError(f"name {TRUSTEES} trustees, not {len(texts)}")
    trustees = tuple(read_code(text, Trustee) for text in texts)
    if min(len({one.key for one in trustees}), len({one.name.casefold() for one in trustees})) < TRUSTEES:
        raise BadInputError("two of those trustees have the same key or name")
    return trustees


def fingerprint(digest: bytes) -> str:
    """For reading aloud."""
    return digest[:12].hex("-", 2)


def create_trustee(path: Path, name: str, passphrase: str) -> Trustee:
    make_private_folder(path)
    with locked(path):
        if (path / KEY_FILE).exists():
            raise BadInputError(f"{path} already holds a trustee's key, which was left as it is")
        signer = Signer(os.urandom(KEY_BYTES))
        write_record(path / NOTES_FILE, _Notes(trustee := Trustee(name, signer.key)))
        write_key(path / KEY_FILE, KeyFile(signer), passphrase)
    return trustee


def trustee_in(path: Path) -> Trustee:
    if not (path / KEY_FILE).exists():
        raise BadInputError(f"{path} is not a trustee's folder; name one with --dir, or run 'tenfold trustee new'")
    return read_record(path / NOTES_FILE, _Notes).trustee


def sign_succession(path: Path, succession: Succession) -> Succession:
    """One for each term. Any two sets of three trustees share one, so two rivals cannot have the same term."""
    succession = replace(succession, signatures=())
    with locked(path):
        notes, signer = read_record(path / NOTES_FILE, _Notes), read_key(path / KEY_FILE).signer
        terms = [one.term for one in notes.signed if one.cooperative == succession.cooperative]
        if succession not in notes.signed:
            if succession.term > (most := max(terms, default=0) + MAX_SUCCESSIONS):
                raise RefusedError(
                    f"nothing was signed: term {succession.term} is too far ahead. Terms end at {NO_TERM - 1}, and the"
                    f" keeper of the last could never be replaced. It must be proposed again, with at most {most}"
                )
            if succession.term in terms:
                raise RefusedError(
                    f"nothing was signed: you have signed another succession for term {succession.term}. To outrank"
                    f" that one, this must be proposed again with --term {max(terms) + 1}"
                )
            write_record(path / NOTES_FILE, replace(notes, signed=[*notes.signed, succession]))
    return succession.signed_by(signer)


def sign_approval(path: Path, approval: Approval) -> Consent:
    signer = read_key(path / KEY_FILE).signer
    return Consent(signer.key, signer.sign("approval", approval.digest))
