"""What programs mean by the names that they give files while they save."""

import re

_BACKUP = re.compile(r"~|\.~\d+~|[.~_-](bak|backup|bk|old|orig)~?", re.IGNORECASE)


def is_backup(name: str, original: str) -> bool:
    """Such as `note~` or `note.bak`, for `note`."""
    stem = original.rpartition(".")[0]
    endings = [name.removeprefix(start) for start in (original, stem) if start and name.startswith(start)]
    return name == f".~{original}" or any(map(_BACKUP.fullmatch, endings))
