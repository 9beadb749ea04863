"""A member's list of people, their list of the grants that they have accepted, and a grant. Each is a file of JSON."""

import logging
from contextlib import suppress
from functools import lru_cache
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct, field

from tenfold.client.directory.session import Session
from tenfold.client.directory.stored_list import StoredList
from tenfold.config.codes import decode_code, encode_code, is_code
from tenfold.errors import (
    BadInputError,
    NotFoundError,
    RefusedError,
    TenfoldError,
)
from tenfold.format.caps import Cap, ReadCap, VerifyCap, WriteCap, parse_cap
from tenfold.format.crypto import tagged_hash

log = logging.getLogger(__name__)

FORMAT = 1
ID_BYTES = 8
_CODE_START = b"share\1"

_parsed = lru_cache(4096)(parse_cap)

Access = Literal["read", "write"]
_Id = Annotated[str, Meta(pattern=rf"^[0-9a-f]{{{2 * ID_BYTES}}}\Z")]


class Granted(Struct):
    """A share as one person gets it."""

    id: _Id
    name: str
    cap_text: str = field(name="cap")
    next_text: str = field(name="next", default="")

    def __post_init__(self) -> None:
        for cap in filter(None, (self.cap, self.next)):
            if isinstance(cap, VerifyCap):
                raise ValueError

    @property
    def cap(self) -> Cap:
        return _parsed(self.cap_text)

    @property
    def next(self) -> Cap | None:
        """Takes the place of `cap` once that says "deleted"."""
        return _parsed(self.next_text) if self.next_text else None

    def lead_to(self, cap: Cap, then: Cap | None = None) -> None:
        self.cap_text, self.next_text = str(cap), str(then or "")


class Gift(Granted):
    """A share in a grant."""

    since: int = 0
    """The list's serial when the person was last given it."""

    @property
    def receipt(self) -> str:
        """What `Accepted` has once it has had an alias. So one that is given again gets another."""
        return tagged_hash("given", f"{self.id} {self.since}".encode())[:ID_BYTES].hex() if self.since else self.id


class Share(Granted):
    """A share as its owner has it, with write caps."""

    path: str = ""
    """Where it was last seen. This is only shown."""
    people: dict[str, Access] = {}
    stale: dict[str, int] = {}
    """Those who may have more of its keys than they are to, each with the serial at which they lost the right."""
    since: dict[str, int] = {}
    """See `Gift`."""
    left_by: str = ""
    """The id of a share that has moved on, and left this in a trash. Its people count here only if it comes back."""


class Person(Struct):
    grant_text: str = field(name="grant")
    has_code: bool = False

    @property
    def grant(self) -> Cap:
        return _parsed(self.grant_text)


class _Versioned(Struct):
    format: int = FORMAT


class People(_Versioned):
    serial: int = 0
    """Rises with each change."""
    people: dict[str, Person] = {}
    shares: list[Share] = []


class Grant(_Versioned):
    serial: int = 0
    """Of the list that it was made from."""
    shares: list[Gift] = []


class Accepted(_Versioned):
    grants: dict[str, list[_Id]] = {}
    """By read cap, the receipts of the shares that have had an alias. One that is removed does not come back."""

    def __post_init__(self) -> None:
        if not all(isinstance(_parsed(cap), ReadCap) for cap in self.grants):
            raise ValueError


R = TypeVar("R", People, Grant, Accepted)


class Record(StoredList[R]):
    """One of these files."""

    def __init__(self, session: Session, cap: Cap, kind: type[R]) -> None:
        super().__init__(session, cap, "a list of shares")
        self._kind: type[R] = kind

    def decode(self, raw: bytes) -> R:
        if not raw:
            return self._kind()
        with suppress(msgspec.DecodeError, UnicodeError, RecursionError):
            if msgspec.json.decode(raw, type=_Versioned).format != FORMAT:
                raise RefusedError("a list of shares needs a newer release of Tenfold")
            return msgspec.json.decode(raw, type=self._kind)
        raise RefusedError("a list of shares cannot be decoded")

    def encode(self, value: R) -> bytes:
        if isinstance(value, People):
            value.serial += 1
        return msgspec.json.encode(value)

    @property
    def is_derived(self) -> bool:
        return self._kind is Grant

    async def every_version(self) -> list[R]:
        """Those that can be read of the held ones and the current one, oldest first."""
        found: list[R] = []
        try:
            for version in await self.file.past._replace(with_held=True).known():
                with suppress(TenfoldError), version.fetching():
                    found.append(await self.parse(version.snapshot))
        except NotFoundError:
            pass
        except TenfoldError as error:
            log.warning("a list of your shares could not be read: %s", error)
        return found


def people_of(session: Session, secret: bytes) -> Record[People]:
    return Record(session, WriteCap(tagged_hash("people", secret)), People)


def accepted_of(session: Session, secret: bytes) -> Record[Accepted]:
    return Record(session, WriteCap(tagged_hash("accepted", secret)), Accepted)


def code_for(grant: Cap) -> str:
    return encode_code(_CODE_START + grant.read_cap().body)


def grant_in(code: str) -> ReadCap:
    payload = decode_code(code) if is_code(code) else b""
    if not payload.startswith(_CODE_START) or len(payload) != len(_CODE_START) + ReadCap.body_bytes:
        raise BadInputError("that is not a code from 'tenfold share add'")
    return ReadCap(payload.removeprefix(_CODE_START))
