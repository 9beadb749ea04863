"""What a local file has besides its content. One that is written beside it and renamed gets none of that by itself."""

import os
import stat
import sys
from contextlib import suppress

_ACL, _DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
_FOR_OLD_CONTENT = "security.capability", "security.ima", "security.evm"


def take_over(place: str | int, old: str) -> None:
    """The owner, group, mode and extended attributes of the file that it replaces, as far as this user may give them.

    Privileges are not passed on, since someone else wrote the content. Nor does another group get the old one's rights.
    """
    found = os.lstat(old)
    mode = stat.S_IMODE(found.st_mode) & ~(stat.S_ISUID | stat.S_ISGID)
    _set_attributes(place, {name: value for name, value in _attributes(old).items() if name not in _FOR_OLD_CONTENT})
    _set_owner(place, -1, found.st_gid)
    if os.stat(place).st_gid != found.st_gid:
        mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
    with suppress(OSError):  # Not every disk holds modes.
        os.chmod(place, mode)
    _set_owner(place, found.st_uid, -1)


def inherit(place: str, directory: str, mode: int) -> None:
    """The group and the ACL that a file with this mode would have had, if it had been made in that directory."""
    if (found := os.lstat(directory)).st_mode & stat.S_ISGID:
        _set_owner(place, -1, found.st_gid)
    acl = _attributes(directory).get(_DEFAULT_ACL)
    _set_attributes(place, {_ACL: acl} if acl else {})
    if acl:
        os.chmod(place, os.lstat(place).st_mode & mode)


def _set_owner(place: str | int, user: int, group: int) -> None:
    if sys.platform != "win32":
        with suppress(OSError):
            os.chown(place, user, group)


def _attributes(place: str) -> dict[str, bytes]:
    if sys.platform == "linux":
        with suppress(OSError):  # The disk may keep none.
            return {name: os.getxattr(place, name) for name in os.listxattr(place)}
    return {}


def _set_attributes(place: str | int, attributes: dict[str, bytes]) -> None:
    if sys.platform == "linux":
        with suppress(OSError):
            os.removexattr(place, _ACL)
        for name in sorted(attributes, key=_ACL.__eq__):  # The ACL may take away the right to set the others.
            with suppress(OSError):
                os.setxattr(place, name, attributes[name])
