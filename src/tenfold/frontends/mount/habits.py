"""What programs mean by the names that they give files while they save."""

import re

_BACKUP = re.compile(r"~|\.~\d+~|[.~_-](bak|backup|bk|old|orig)~?", re.IGNORECASE)
_TEMPORARY = re.compile(r"(\.?tmp|\.goutputstream-)\w{4,}(\.tmp)?|.*\.(tmp|temp|new|part|lock)(\.\w+)?")
_OF_RSYNC, _OF_SED = re.compile(r"\.(.+)\.[A-Za-z0-9]{6}"), re.compile(r"sed[A-Za-z0-9]{6}")
_GITS_DRAFT = re.compile(r"tmp_(obj|pack|idx|rev)_[A-Za-z0-9]{6}")


def is_backup(name: str, original: str) -> bool:
    """Such as `note~` or `note.bak`, for `note`."""
    stem = original.rpartition(".")[0]
    endings = [name.removeprefix(start) for start in (original, stem) if start and name.startswith(start)]
    return name == f".~{original}" or any(map(_BACKUP.fullmatch, endings))


def is_temporary(name: str) -> bool:
    return any(pattern.fullmatch(name) for pattern in (_TEMPORARY, _OF_RSYNC, _OF_SED))


def is_next_version(name: str, original: str, *, is_open: bool) -> bool:
    """Such as `note.tmp` or `.note.Xa81bQ`, for `note`. sed's names say nothing, but it has the original open."""
    if _OF_SED.fullmatch(name):
        return is_open
    return is_temporary(name) and name.startswith((f"{original}.", f".{original}."))


def is_gits_draft(name: str) -> bool:
    """git links such a file and removes it, which takes eight saves. Where it cannot link it renames, in one."""
    return bool(_GITS_DRAFT.fullmatch(name))
