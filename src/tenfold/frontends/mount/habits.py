"""What programs mean by the names that they give files while they save."""

import re

_BACKUP = re.compile(r"~|\.~\d+~|[.~_-](bak|backup|bk|old|orig)~?", re.IGNORECASE)
_TEMPORARY = re.compile(r"(tmp|temp)([._-]?\d+)?")
_OF_RSYNC = re.compile(r"(?![a-z]{6})[A-Za-z0-9]{6}")
"""Six random characters. Six small letters are more likely a word."""
_OF_SED = re.compile(r"sed[A-Za-z0-9]{6}")
_GITS_DRAFT = re.compile(r"tmp_(obj|pack|idx|rev)_[A-Za-z0-9]{6}")


def is_backup(name: str, original: str) -> bool:
    """Such as `note~` or `note.bak`, for `note`."""
    stem = original.rpartition(".")[0]
    endings = [name.removeprefix(start) for start in (original, stem) if start and name.startswith(start)]
    return name == f".~{original}" or any(map(_BACKUP.fullmatch, endings))


def is_next_version(name: str, original: str, *, read_by_its_maker: bool) -> bool:
    """Such as `note.tmp` or `.note.Xa81bQ`, for `note`. sed's names say nothing, but it reads the original.

    A wrong yes lets the original's readers unseal the file, so a name that a person might give a draft does not count.
    """
    start, _, ending = name.rpartition(".")
    if start in (original, f".{original}") and _TEMPORARY.fullmatch(ending):
        return True
    return bool(
        _OF_RSYNC.fullmatch(ending) if start == f".{original}" else read_by_its_maker and _OF_SED.fullmatch(name)
    )


def is_gits_draft(name: str) -> bool:
    """git links such a file and removes it, which takes eight saves. Where it cannot link it renames, in one."""
    return bool(_GITS_DRAFT.fullmatch(name))
